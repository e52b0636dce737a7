# Frequent restarts of a node or of the controller prevented a rebuild

A lead of an independent test of the storage tier, run by a model, confirmed in the simulator. The time towards `node_out_timeout` was the silence in the leader's memory. One heartbeat reset it, and so did each new leader.

Outages now add up until the node has been up for `node_out_timeout`, and a restart within 3 s counts as a twentieth of it. Maintenance and an outage of most nodes reset the sum. From protocol version 4 on, the
leader replicates the sums every 2 s, as a suffix of its command, because the released records cannot get a field. Terms below 4 s still add nothing.

The cost is that two reboots of 40 s within a minute now start a rebuild, unless the node is in maintenance. A node that keeps restarting gets slots back through rebalancing, and is rebuilt again.

Tests: `a_node_is_rebuilt_although_the_metadata_nodes_keep_restarting`, `a_node_that_keeps_restarting_is_rebuilt`, `outages_that_are_node_out_timeout_apart_start_no_rebuild`.
