# A read of a shrunken file deadlocked with its rename in the root

Found by an independent test of clients, run by a model. On a mount without `CAP_DAC_READ_SEARCH`, calls blocked for 20 to 80 s
and could fail with `EIO`. It came with the [helpers that lower the size](kernel-keeps-size-after-truncation.md).

**Cause.** Such a helper found its file under a new name in the root, whose LOOKUP needs that directory's lock. A `rename` or
`link` held it and waited for the file's inode lock, whose holder waited for the page of the READ that needed the helper.

**Fix.** The name is in a directory that only the kernel has, and that stays cached. A timeout was not built, because the
READ would then be answered with padding.

The first helper still needed the lock to find that directory. So the mount looks it up when it starts, and again when memory reclaim has evicted it.

**Test.** `read_of_a_shrunken_file_does_not_wait_for_its_rename_in_the_root`, which the tests of isolated mounts repeat.
