# `fsetxattr` waits 1 s after an earlier `chmod`

Found by an independent test of the mount, run by a model.
After a completed `chmod` by a process that is still running, and another mount's append,
`fsetxattr` took 1.03 s in 3 of 3 runs. It took 0.02 s before
[the fix for late SETATTR replies](late-setattr-undid-growth.md). Only the latency is affected.

**Cause.** The GETATTR of the permission check holds the inode lock, so the `LockInode` helper times out.

**Open.** No fix was tried, and there is no test.
