# A rollback lost the earlier bytes of an appended file

**Found by** an independent test by a model, of [the move records](../move-records.md). The metadata disks were copied, and a file then got an append or an `fallocate`, and was repacked.
After `accept-rollback` and `repair`, all its bytes gave `EIO`, in 7 of 7 files.

**Cause.** `repair` adopted a moved range only if the file had the data version of the record, which each commit changes.

**Fix.** The record also lists the previous location of each range. An extent at that location has the same bytes, whatever the file's version. [The first report](rollback-lost-repacked-files.md) has what remains.

**Test.** `accepted_rollback_keeps_the_earlier_bytes_of_appended_files`.
