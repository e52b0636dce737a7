# A killed process got its lock after its death

**Found by** an independent test of the mount, run by a model. A child was killed while its `F_SETLK` on an inherited descriptor
waited for the cluster. The file then stayed locked.

**Cause.** At a fatal signal the mount answers `EINTR` and lets the operation finish. That was after the FLUSH of the exit, which
releases a process's POSIX locks.

**Fix.** A lock request is dropped at that point, which withdraws it. It costs nothing.

**Test.** `process_that_is_killed_during_its_request_gets_no_lock`.
