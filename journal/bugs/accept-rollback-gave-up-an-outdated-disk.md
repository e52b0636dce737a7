# `accept-rollback` gave up the last readable disk

**Found by** the [generated recovery states](../recovery-advice.md#generated-states), at seed 1000154.

**Symptom.** One metadata node had an outdated disk with three of four shards, and all other disks were damaged. The advised
`accept-rollback --accept-data-loss` was to give up the fourth shard. Afterwards `status` called that disk damaged too and gave the same advice,
and the second run gave up all four shards.

**Cause.** The lost shard was recreated on the passive node, which entered it in the list of hosted shards. Only a failure cleared that list, so it
kept the disk open, and the node waited for ever to open it again. Meanwhile it reported an unusable disk without replicas.

**Fix.** Closing an incarnation clears the list. A node that has closed outdated replicas describes no damage until it has opened its disk again,
so it counts as unreachable.

**Test.** `outdated_disk_keeps_its_shards_if_it_also_recreates_a_lost_one` in the simulator.
