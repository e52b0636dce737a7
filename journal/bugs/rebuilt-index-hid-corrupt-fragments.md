# A rebuilt index counted corrupt fragments as redundancy

**Found by** an independent test by a model. One disk had flipped bits in its index and in 25 of 100 fragments. The health returned to `ok`, and after two
other failures 20 files gave `EIO`.

**Cause.** The index is rebuilt from the segments' summaries, which reads no payload. The rebuild of the slots skipped every listed fragment,
and the scrub had a week. A start also dropped the corruption that it saw in the last segment.

**Fix.** A disk that has shown any damage is verified completely, also across restarts, and the health is `degraded` until then. See [the design](../verified-redundancy.md).

**Test.** `disk_with_a_damaged_index_is_verified_before_the_health_is_ok`, `corruption_that_a_start_sees_in_the_last_segment_is_repaired`.
