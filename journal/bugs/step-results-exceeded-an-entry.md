# After one shard's outage, changes between two other shards failed for good

**Found by** an independent test by a model. One `mkdir` waited for a shard without a majority, while its coordinator sent 1.4 million steps to a third shard.
Afterwards each step to that shard failed, also after a restart, and the health was `ok`.

**Cause.** A shard keeps the result of each step until all older transactions of its coordinator have ended. It then deleted them all in one entry, which the log refused.

**Fix.** A step records the coordinator's progress, and deletes results until its entry is full. That also heals an affected cluster. The log now takes
[a write set of any length](../split-write-sets.md).

**Tests.** `results_behind_a_slow_transaction_are_deleted_in_several_entries`, `command_that_exceeds_an_entry_takes_effect_in_its_order`.
