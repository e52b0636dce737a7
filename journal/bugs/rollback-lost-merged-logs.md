# A rollback lost the earlier bytes of a log

**Found by** an independent test by a model. A log got 70 synced records after a copy of the metadata disks. After `accept-rollback`, the 10 records from before the copy gave `EIO`, although repacking was off.

**Cause.** At each 64 extents, the mount rewrites the short ones as one. That frees their stripes, and only the leader's own moves had a move record.

**Fix.** The leader writes the record before it executes the merge, and the same entry commits both. See [the options](../move-records.md).

**Test.** `accepted_rollback_keeps_a_log_whose_extents_a_mount_has_merged`.
