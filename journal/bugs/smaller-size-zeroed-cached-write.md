# A write after another mount's truncation was saved as zeros

Found by an independent test of the clients, run by a model. Another mount had shortened a file to 10 bytes. A later `pwrite` of 4,096
bytes through `O_RDWR` and its `fsync` succeeded beside readers, and the file had 4,086 zeros. Reads and write-backs showed such zeros too.

**Cause.** When the reply to a GETATTR lowers the size, the kernel zeroes the rest of the last page without the inode lock. A cached
write unlocks its page before the mount reads the WRITE from it.

**Fix.** While a file is open with `O_RDWR`, the kernel is made to ignore such replies, and a helper's SETATTR lowers the size under the
inode lock. A GETATTR may still do it while `SEEK_END` or a direct write holds that lock, if the SETATTR has failed, or
to a page boundary while a READ waits. `SEEK_END` then waits for that helper.

**What remains.** Nothing shows a hidden caller's `SEEK_END`, so a GETATTR is also used after 250 ms without the lock, unless a short
READ is waiting. A cached write can still meet that one, or a `stat` that is answered at the same time.

Direct I/O for all `O_RDWR` descriptors would remove cached writes. It was not built: their reads would lose the page cache, each `mmap`
would [drop pinned pages](stat-discards-direct-read.md), and kernels before 6.6 would refuse shared mappings.

**Cost.** A read after a remote truncation waits up to 250 ms for a running `fsync`. A write that waits for the page of a
[short READ](short-read-blocked-truncation.md) depends on that READ's own way out.

**Test.** `cached_write_after_a_remote_truncation_is_not_zeroed`.

**Later.** [The write-back rule](../write-back-rule.md) replaced the timeout of 250 ms, and lists what remains.
