# Repaired shards served with one replica and without quotas

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `repair`, the loss of one node lost saved data, and 300 creates succeeded in a tree with room for 4.

**Cause.** A new timeline starts with one voter, and the usage is counted again in the background. The shards served
during both.

**Fix.** A repair ends its writes, waits for both while the shards still refuse mounts, and then resumes them. The first
attempt waited for each replica that the map lists as up, and never ended after a lost majority, because no node is
marked down while most are silent. It now waits only for nodes that answer.

**Cost.** `repair` takes longer by the time to copy the shards and count their entries. A node that answers but cannot
receive its replica delays it until the operator stops that node; a warning names it. It needs protocol version 4.

**Test.** `shards_resume_with_their_replicas_and_their_usage` in the simulator.
