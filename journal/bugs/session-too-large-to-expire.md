# A session with many pins never expired

**Found by** an independent test of the metadata nodes, run by a model. A dead mount with 342,000 open temporary files kept its
locks for good, and no log said why.

**Cause.** The expiry removed all pins in one log entry. The log refuses one above 12 MiB, and the leader dropped that error.

**Fix.** The leader's commands stop once they have changed 1 MiB. A session that is not removed by then refuses requests like an
evicted one, and the next maintenance round continues. That covers its locks, owned trees, pins and revocations. `ClearVolatile`
and `MergeSummaries`, which rewrite 4,096 inodes of any size, have the same limit, and `PropagateUsage` divides 32,768 changes among
the shards. A refused command is logged as an error.

**Cost.** Such an expiry takes 200 ms per 30,000 pins. The locks are released first. On real processes, with 342,000 files and a
`session_timeout` of 10 s, the lock was free about 10 s after the kill. An earlier run had timed out while it opened the files, at a load
average of 130.

**Tests.** `session_with_many_pins_expires_in_several_entries`, `locks_that_expire_in_several_entries_can_all_be_reclaimed`,
`volatile_files_with_large_records_are_cleared_in_several_entries`.
