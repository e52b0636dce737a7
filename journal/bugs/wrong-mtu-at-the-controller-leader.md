# A wrong MTU at the controller's leader fails calls

**Found by** an independent test by a model. 0.5.0 has it too.

**Symptom.** One of three metadata nodes leads the controller, and loses packets above 1,400 bytes in both directions. It keeps its shards for 23 to 41 s, and marks its peers as down.
Long requests failed with `EIO` in 3 of 11 runs.

**Cause.** The check of a node's reachability defeated itself. The lost probes stalled the nodes' main connections in both directions. Those also carried the
requests for probes, so the node got an answer only by chance, on a new connection. And they carried the heartbeats, so it marked its peers as down and stopped asking them.
The first guess, a missing long append, was wrong.

**Fix.** The probes have their own connections, and so have the requests for them. That costs two more connections per ordered pair of metadata nodes.

**Test.** `controller_leader_that_loses_long_packets_in_both_directions_hands_over_its_groups`.
