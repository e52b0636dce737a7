# One leased file delayed each `ENOSPC` by 52 s

**Found by** an independent test by a model, as a regression of [another fix](compaction-moved-the-base-of-a-page.md). The cluster was full, and a small file in a sparse pack had a data lease.

**Cause.** Compaction skips a leased file and queues its pack again. A write on a full cluster waited for that queue to empty.

**Fix.** The early collection ignores a pack for as long as the file that has kept it is leased.

**Test.** `leased_file_delays_no_refusal_and_its_sparse_pack_is_compacted_after_the_lease`.
