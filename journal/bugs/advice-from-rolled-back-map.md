# `status` gave advice from a rolled-back map

**Found by** the generated recovery states, once they had moved storage nodes and added shards.

**Symptom.** `status` kept advising to start storage nodes that ran at new addresses, or that had been replaced. After an added shard, it advised
an `accept-rollback` that was refused.

**Cause.** Without a controller, it used the map of the metadata nodes' disks. The commands use the newer one of the storage nodes.

**Fix.** Without a controller, the survey takes the newest map of up to eight storage nodes, with their announced addresses. A first attempt only
corrected the addresses, and still named identities that the newer map had retired.

**Cost.** Such a `status` takes up to some seconds longer while nodes are silent.

**Test.** `advice_follows_the_map_of_the_storage_nodes` and `random_states_are_recovered_despite_added_shards_and_accepted_losses`.
