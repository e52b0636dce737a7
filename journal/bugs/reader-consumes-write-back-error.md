# A reader's `close` consumed the error of a mapped write-back

Found by an independent test of the mount, run by a model. A quota refused 3 of 4 MiB of stores. An unrelated reader's `close` failed,
and the writer's returned 0.

**Cause.** The error went only to the kernel, which keeps one flag per inode and clears it at the next `close` of anyone.

**Fix.** The client records the failure like that of a commit, so each descriptor that was open reports it, and the
kernel gets a successful reply. As after a failed commit, later writes through those descriptors fail until `fsync`.

**Test.** `refused_write_back_fails_the_close_of_each_writer_and_of_no_reader`.
