# A metadata node with a hung disk stayed up

**Found by** an independent test of the core, run by a model.

**Symptom.** A node whose disk hung or was full was never replaced and could not be drained, so the failure of one other node gave `EIO`. If only
its reads hung, it kept leading, and calls failed while the health was `ok`.

**Cause.** Its heartbeats need no disk, and a drain waits until all replicas have caught up. Nothing measured the reads of the store.

**Fix.** The Raft host counts the ticks for which a write of the log or a read of the store has been running. A leader hands over after 10 election
timeouts, as it did for writes, to a random follower. After 10 s the node stops its heartbeats, and is replaced like a dead one. An idle log gets a record every 30 s, so that it hangs too. Stopping the host was
rejected: its other replicas can still be needed for a quorum.

**Cost.** Two atomic operations per blocking read or scan; the time was not measured. `status` says only that the node is down, and its log says why.

**Left** (by reading). A read that hangs under a shard's lock can block the thread that counts the ticks.

**Tests.** `a_node_with_a_hung_disk_is_replaced_and_joins_again_when_the_disk_works`, `hung_disk_of_an_idle_node_is_noticed`, `hung_disks_of_all_nodes_replace_no_node` and
`leader_with_a_hung_read_hands_over`.
