# `admin remove` discarded a node that the data still needed

Found by an independent test of the operator's tools, run by a model. Without `--accept-data-loss`, the command succeeded in two cases, and a saved file then gave `EIO`.

1. Four of six nodes were down. A new leader treats a node as live for 3 s while it awaits its first heartbeat, and the leader changes every 20 s while most nodes are
   silent. A removal now waits for those heartbeats, and counts only the nodes that answer a probe. That also closes the 3 s after a failure.
2. Two other nodes had a corrupt fragment of one stripe, and the check counted only slots. A removal now needs the flag while any node in one of the groups reports damage.
   Heartbeats do not say which group is damaged, so this can refuse a harmless removal until the rebuild has finished.

A removal takes up to 1 s longer. Damage that no read, scrub or rebuild has found yet cannot be considered.

Tests: `removal_counts_no_silent_node_as_a_source`, `removal_needs_accepted_loss_while_a_group_peer_has_damage`.
