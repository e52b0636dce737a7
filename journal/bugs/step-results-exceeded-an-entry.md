# After one shard's outage, changes between two other shards failed for good

**Found by** an independent test by a model. One `mkdir` waited for a shard without a majority, while its coordinator sent 1.4 million steps to a third shard.
Afterwards each step to that shard failed, also after a restart, and the health was `ok`.

**Cause.** A shard keeps the result of each step until all older transactions of its coordinator have ended. It then deleted them all in one entry, which the log refused.

**Fix.** A step records the coordinator's progress, and deletes results until its entry is full. That also heals an affected cluster. The log now takes
[a write set of any length](../split-write-sets.md).

The results still accumulated in memory, 2.3 GiB in that run. So while a transaction waits, its coordinator sends all shards the numbers of its running transactions after every 4,096.
A shard stores that list, deletes the other results, and refuses late steps of those. Renumbering the waiting transaction was rejected, because sessions and reservations refer to its number.

A leader that refuses two oversized commands within a minute now makes the health `degraded`.

**Tests.** `results_are_deleted_while_a_transaction_waits_for_another_shard`, `other_shards_forget_step_results_…`, `health_is_degraded_while_a_shard_keeps_refusing_a_command`,
`results_behind_a_slow_transaction_are_deleted_in_several_entries`, `command_that_exceeds_an_entry_takes_effect_in_its_order`.
