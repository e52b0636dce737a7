# A busy storage node was marked as down

**Found by** an independent test by a model, in which 2,000 mounts read one cold file.

**Symptom.** Two healthy storage nodes were down for about 4 s.

**Cause.** Not traced, since it needs many machines. By reading: a node's heartbeats share one TCP connection, which a few losses on a saturated link stall for over 3 s.
Clients' reports keep such a node up only if they happen to read from it, and it can be idle on a machine whose other nodes are busy.

**Fix.** After 1.5 s without a heartbeat, the controller probes the node every 400 ms, also through three metadata nodes. Each answer postpones the verdict by 3 s, up to 15 s in all.
A dead node is down after 3 s as before. A node that answers neither on those connections nor to a client for 3 s cannot be told from a paused one, and is still marked as down.

**Test.** `node_without_clients_stays_up_while_only_the_connections_of_its_heartbeats_stall`. The load of 2,000 mounts was not repeated.
