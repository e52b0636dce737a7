# The kernel kept the size from before a truncation

Found by independent tests of the mount, run by models. After another mount had shortened a file, `read` and `sendfile` returned
zeros up to the old size, and `SEEK_END` gave that size, even under a lock or after a new `open`. On one mount, a read
that overlapped `truncate` returned zeros, and `SEEK_END` counted the bytes of a failed write.

**Cause.** Only a reply lowers the kernel's size, and the kernel ignores one that a write, a notification or another
reply has overtaken. The mount's own invalidations did that. The kernel then takes the padding of a short READ for data.
An append also raises the size again, from the stale offset that it started with.

**Fix.** The mount keeps an upper bound of the kernel's size. While it exceeds the file's size, an open, a lock, a `read`,
a `SEEK_END` and a short READ of pages wait until a helper thread has read a size from the kernel that does not. The
helper gets it lowered with a SETATTR, which no write can overtake, or with a GETATTR if the inode lock is taken.

| Option | Result |
|---|---|
| Direct I/O for descriptors that are opened after the truncation | The previous guard. It covered neither older descriptors, nor `sendfile`, nor `SEEK_END` |
| Send no notification in the GETATTR | Not built. A write or another thread's `stat` overtakes the reply as well |
| Serve READs from the previous version until the size is lowered | Not built. With a local appender, the kernel's size is that of no version |

Two first attempts failed. A helper that returned its result through a channel woke a task, and crashed the mount, because
it lacks the runtime's descriptors. A helper without `CAP_DAC_READ_SEARCH` waited for the lock of the root directory, which
a LOOKUP held while it waited for the READ's pages. The kernel now ignores the attributes in such a LOOKUP's reply.

The real-mount test then found the old, smaller size after a growth, in 1 of 14 runs. By reading, a late helper's SETATTR
had undone the notification, so that now waits until the kernel has applied such a reply.

**Cost.** The first use of a file after it has shrunk starts up to four helpers, and can wait 10 ms for one.
A mount that is no longer at its mountpoint has no helpers, and relies on its replies as before.

**Tests.** `no_call_uses_the_size_from_before_the_truncation_of_another_mount` and
`read_that_overlaps_a_truncation_returns_no_zeros` in the kernel model, and
`end_of_a_file_follows_a_remote_truncation_while_others_call_stat`.
The last fails with the binary of release 0.3.0.
