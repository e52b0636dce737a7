# Open FIFOs, directories and `O_PATH` descriptors became stale after their removal

**Found by** two independent tests, of the mount and of the metadata nodes, run by a model. 60 s after
`mkfifo p; exec 3<>p; rm p`, `fstat` and `cat >&3` failed with `ESTALE`.

**Cause.** Only an OPEN of a regular file led to a pin, and the kernel sends none for these.

**Fix.** A mount also pins its open directories, and until the kernel forgets them the FIFOs that it has looked up and the inodes that
it has removed with `unlink` or `rmdir`. As for files, only a use that lasts half of the retention costs a log entry. Answering with
the last attributes would not let a program reopen the file.

**Not fixed.** The kernel does not tell a descriptor from a cached name, and a pin for a cached name would keep a removed file's
space without a limit. So these still become stale:

- an `O_PATH` descriptor or working directory whose inode another mount has removed, a rename has replaced, or has had another name;
- a directory on a restricted mount, and an unchanged directory or FIFO of a clone that another mount removes.

**Tests.** `fifos_directories_and_path_descriptors_outlast_their_removal`,
`known_issue_path_descriptor_outlasts_a_removal_by_another_mount`.

**Regression.** At first every removal through the client pinned its inode. The kernel forgets an inode only after its own
removal, so one by a command kept its space while the kernel cached the name. The simulator's reclamation check showed that. Only the
kernel's removals pin now.

An independent test of the clients, run by a model, found the same for a file whose former name the kernel still cached. A rename in a
split directory and a hard link in an image do not mark the inode as relinked. **That is open:**
`known_issue_cached_former_name_keeps_no_space_of_a_removed_file`.

An attempt pinned no file of a split directory or an image. It was undone, because an independent test then got `ESTALE` after its own
mount's `unlink`: `path_descriptor_outlasts_its_removal_from_a_split_directory_or_a_clone`. Left to try: record for each inode of the
kernel whether a reply has given it a second name.

A file that its own mount replaces by `rename` has `known_issue_path_descriptor_outlasts_its_replacement_by_rename`.
