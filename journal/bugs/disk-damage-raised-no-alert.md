# Lost writes and recurring damage raised no alert

**Found by** an independent test by a model. A storage disk without its last 20 synced fragments was refilled silently. The second damage of a metadata disk was missed too.

**Cause.** The rule did not cover rebuilt slots. A new process counted its damage before the first scrape, so the counter never seemed to rise.

**Fix.** Every discovery of damage sets `stripefold_disk_damage_timestamp_seconds`, which the rule reads.

**Test.** `lost_writes_and_damaged_metadata_set_the_damage_time`.
