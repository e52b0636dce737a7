# A silent failure domain with most of the nodes was never rebuilt

Found by an independent test of the servers, run by a model. The leader marks no node while most are silent, since it is then probably cut off itself. But one large domain costs each group only one slot.
Its nodes stayed up in the map, so mounts kept writing to them.

The exception now also needs most failure domains to be silent. A domain counts as silent if half of its nodes are.

Test: `a_silent_failure_domain_with_most_nodes_is_rebuilt`.
