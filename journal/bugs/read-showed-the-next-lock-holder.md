# A read under a lost lock showed the next holder's writes

**Found by** seed 2636 on commit `e337cb3`. A mount wrote a record under a lock and paused for 9 s. Another took the lock and wrote at the
same offset. 18 ms after the pause, a read of the first mount found no whole record.

**Cause.** Only changes waited for the verification of the locks. The read fetched the new version and applied the unsaved record to it,
a few requests before the fence began. A holder of a shared lock could likewise see half of the next holder's changes.

**Fix.** A read of a version that the client has not seen during a term of its locks verifies them before it returns. The check follows the
read, because a pause can begin after an earlier check.

**Rejected.** Verifying after every read: a fenced mount would kill each running program with `SIGBUS`, and one unreachable shard would stop
the reads of unchanged files in all others.

**Tests.** `read_after_a_pause_shows_no_write_of_the_next_holder`, in the simulator and on a mount.
