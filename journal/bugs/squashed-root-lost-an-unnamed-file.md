# A squashed root got `ESTALE` for its open file without a name

**Found by** an independent test of the mount, run by a model. `ftruncate` and `fgetxattr` failed from `garbage_retention` after the
removal of the file's directory. 0.3.0 has the bug too.

**Cause.** The mount checks that a squashed root may search the ancestors of each inode that it uses.

**Fix.** For an inode without a name, a deleted ancestor ends that check. Its own mode still applies. `ftruncate`, which also
failed after a `chmod` of the directory, relies on the check of the `open`. This has no cost.

**Test.** `squashed_root_can_truncate_an_open_file_whose_directory_is_deleted_needs_root`.
