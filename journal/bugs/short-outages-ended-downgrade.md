# Short outages of the last old node activated the new protocol version

**Found by** an independent test of the servers, run by a model, as a lead from reading.

**Cause.** The activation ignored nodes that are out. Since outages add up, a node can be out after a few seconds of silence. The
version then became active, the node was refused at its return, and the upgrade could no longer be undone.

**Fix.** A node that is out delays the activation until it has been silent for `node_out_timeout`, as the manual says.

**Cost.** A new leader of the controller counts that time again, also for nodes that were out long ago.

**Test.** `short_outages_of_the_last_old_node_activate_no_version`.
