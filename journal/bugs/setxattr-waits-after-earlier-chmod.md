# `fsetxattr` waits 1 s after an earlier `chmod`

Found by an independent test of the mount, run by a model.
After a completed `chmod` by a process that is still running, and another mount's append,
`fsetxattr` took 1.03 s in 3 of 3 runs. It took 0.02 s before
[the fix for late SETATTR replies](late-setattr-undid-growth.md). Only the latency is affected.

**Cause.** The GETATTR of the permission check holds the inode lock, so the `LockInode` helper times out.

**Fix.** The GETATTR of a call that sets or removes an extended attribute leaves the size alone, and the kernel is made to ignore its reply.
The call then took 0.01 s.

**What remains.** A hidden caller and `setxattrat` still wait.

**Test.** `setxattr_does_not_wait_for_its_own_inode_lock_after_an_earlier_chmod`.
