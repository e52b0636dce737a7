# A metadata node signed with a key that a rollback had lost

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After a rollback of shard 0 and the repair, restricted mounts got `EIO` in the shards of a node that had
kept running.

**Cause.** That node cached the capability key without a limit, and refreshed it only when it verified a wrong tag.

**Fix.** A node fetches the key again once it leads a shard in a new timeline, which every repair starts.

**Test.** `restricted_mount_is_served_after_a_rollback_has_lost_the_capability_key` in the simulator.
