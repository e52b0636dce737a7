# A rollback revived stripes with one fragment

**Found by** an independent test by a model. Files were deleted while one of three storage nodes was down, and their shards then rolled back. The health was `ok`, and
one failure lost 22 files. A newer backup that was restored over an older one likewise left an outdated disk unnoticed.

**Cause.** Storage nodes compared their inventories only after a rollback of the controller, and even while the shards awaited their repair and
called unknown stripes pending.

**Fix.** The controller sends the sum of all timelines once no shard needs a repair. Each node compares for that sum and returns it, and the
health is `degraded` until all have.

**Test.** `partly_deleted_stripes_that_a_rollback_revives_are_rebuilt_before_the_health_is_ok`.
