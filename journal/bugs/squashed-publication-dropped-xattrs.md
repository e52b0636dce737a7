# A squashed root's publication dropped the user attributes of read-only files

**Found by** an independent test of the clients, run by a model. `--publish` of a directory exited with 0, and its files with mode 444
had no `user.*` attributes. Release 0.3.0 has it too.

**Cause.** A restricted mount copies the directory with `cp -a`. As user 0, `cp` does not make a copy writable before `setxattr`.
The mount refuses that call for a squashed root, and `-a` ignores the error.

**Fix.** After `cp`, a squashed root walks the source and copies those attributes, with the write permission set meanwhile.
It costs a `stat` of each entry, and two `chmod` calls for each such attribute. `cp` as user 65534 was not tried, because it
could not read root's private files in a local workspace.

**Test.** `squashed_root_publishes_the_xattrs_of_read_only_files_needs_root`.
