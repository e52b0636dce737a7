# The health was `ok` while a shard had one replica

**Found by** an independent test of the operator's tools, run by a model. After `repair`, `wait` returned while the
snapshots were still on their way. The loss of one node then lost a file that `fsync` had confirmed.

**Cause.** A group counted as fully replicated if its present voters were, and a restore leaves one voter.

**Fix.** A group with fewer voters than the map assigns to it is `degraded`. Comparing with the minimum of three would miss a
group of five that has regained three. The cost is that the health is also `degraded` while groups grow from three
replicas to five.

**Test.** `health_is_ok_only_once_a_repaired_shard_has_all_its_replicas`.
