# A metadata drain lowered the tolerated failures, or stalled

**Found by** an independent test of the servers, run by a model. Draining one of five nodes shrank each group to three replicas
without a warning. With six nodes of which one was out, a drain was accepted and moved nothing.

**Cause.** The refusal required three remaining nodes, while the planner chose three or five by its own count.

**Fix.** A drain needs as many live nodes as the groups have replicas, and the planner shrinks no group for a draining node.
To go below five nodes, an operator first sets `metadata_replica_count = 3`, which the refusal says.

**Tests.** `drain_that_needs_a_failed_node_is_refused`, and `added_nodes_get_replicas_and_every_founder_can_be_removed`, which
relied on the shrinking and now checks the refusal and then takes that step.
