# `stat` of a mapped file opened it

Found by an independent test of the mount, run by a model. Each `stat` of a file with pages that were read through `O_RDWR`
raised `IN_OPEN` and `IN_CLOSE_NOWRITE`, and `SIGIO` killed a holder of `F_SETLEASE`. It came with the fix of
[another bug](stat-discards-direct-read.md).

**Cause.** The helper that writes the stores back opened the file, and `do_dentry_open` breaks leases unless the flag is `O_PATH`.

**Fix.** The helper duplicates the descriptor of a thread that has opened the file `O_RDWR`, with `pidfd_getfd`. A FLUSH waits
for such helpers, so a duplicate never keeps a lock or write access beyond a program's `close`.

| Option | Why it was not built |
|---|---|
| A call on an `O_PATH` descriptor | None writes one file back: `fuse_do_setattr` does so only with `WRITEBACK_CACHE` |
| A notification | `fuse_reverse_inval_inode` also drops the pages, which loses a direct read |
| `syncfs` | It writes all files of the mount for each `stat` |
| A descriptor that the mount keeps | It makes `F_SETLEASE` and `umount` fail |

**What remains.** The helper opens the file if that thread has ended or closed the descriptor, is a hidden caller, or has it
beyond its first 256; if 16 duplicates wait for the inode lock; and for handles from before `restart-mount`.

**Cost.** Such a `stat` reads `fdinfo` up to that descriptor, and a `close` that overlaps it waits for about 1 ms. A loop of them [shares one helper](../small-writes.md).

**Tests.** `stat_of_a_mapped_file_causes_no_inotify_event`, `close_frees_the_lock_of_a_mapped_file_during_stat_calls`, and for
what remains `known_issue_stat_of_a_mapped_file_without_a_descriptor_causes_no_inotify_event`.
