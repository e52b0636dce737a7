# A leader that nobody could reach kept its groups

**Found by** an independent test of the metadata tier, run by a model. With a firewall rule on the port of the controller's
leader, calls failed for over 30 s, and the node expired the sessions of live mounts, with their locks and open unlinked files. A node
that dropped packets above 1,200 bytes kept its shards for as long as the fault lasted.

**Cause.** Raft needs only the leader's outbound connections, and the answers on those are small.

| Option | Result |
|---|---|
| A leader that gets no empty heartbeat from its followers steps down | Not built. Silence is also what overload looks like, and those heartbeats are small |
| Each follower sends its leader a padded heartbeat | Not built. The traffic grows with the square of the node count |
| Each node asks two peers per second to send it a 9 KiB probe | Chosen. A failure is a peer's explicit answer |

After three failed rounds, a node transfers each group whose other voters have a quorum without it. A node that is congested by
clients ignores the result. The cost is four requests and 18 KiB per second and node, from protocol version 4 on.

**Tests.** `node_that_only_connects_outward_hands_over_its_groups` and `node_that_drops_large_packets_hands_over_its_groups`.
Both fail with the mutant `keep-groups-while-unreachable`.
