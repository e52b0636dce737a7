# `add-shards` placed shards on dead nodes

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `accept-rollback` on one surviving metadata node, an added shard never served, and the health stayed `degraded`.

**Cause.** Its founders included the two lost nodes. Only groups that have had a leader get replacements.

**Fix.** The controller probes the nodes, and refuses unless a majority of each new shard's founders is live.

**Cost.** One probe per node. By reading, founders that are lost between that probe and the first election have the same effect as before.

**Test.** `shards_are_added_only_once_most_of_their_replicas_are_live`.
