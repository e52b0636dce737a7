# A wrong MTU before two of five metadata nodes gave `EIO`

**Found by** an independent test by a model. Packets above 1,400 bytes passed between those two nodes, but not to any other host. Changes of 3 KB failed for as long as that lasted, in 6 of 7 runs.

**Cause** (inferred). As behind [a firewall](rack-firewall-kept-unreachable-leaders.md), the neighbor answered the long probe and so reset the node's count of failures.

**Fix.** That of the firewall: a node counts failures per peer. The probes later got [their own connections](wrong-mtu-at-the-controller-leader.md). The reproduction on real processes passed after each.

**Tests.** `rack_with_two_unreachable_nodes_hands_over_its_groups` and `node_that_drops_large_packets_hands_over_its_groups`. No test combines the rack and the MTU.
