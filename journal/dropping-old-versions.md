# Dropping protocol versions 2 and 3

**Problem.** About 70 checks of the active version kept two paths for most features. Without them a program always writes the
records of version 4. But data of 0.1.0 to 0.3.0 must still open directly, and its stored map has no active version, or 2 or 3.
So does a running cluster of 0.4.0 that has one node of 0.3.0. There a follower of 0.4.0 would accept a new leader's records,
and later replicate them to the old node. At its start, a node cannot tell the two cases apart from its own disk.

| Option | Result |
|---|---|
| Refuse a stored version below 4 | Old data would need 0.4.0 as an intermediate step |
| Serve nothing until version 4 is active | A node can still win an election and block its shards. After a full stop, one absent node stops the cluster for `node_out_timeout` |
| Probe the peers at the start | An old node that starts later is missed |
| Ignore a fetched map below 4 | `admin accept-rollback` needs the map of old data whose controller has no quorum |
| **Greet only with version 5 while the map is below 4, and activate 4 at once** | Chosen. It reuses the check that every connection has |

The options were compared by reading the code; only the last was built. A client that fetches such a map closes its connections,
so that the same rule covers it.

The format marker becomes 4 at the start, not at the activation, because checksums are added to values before any map
arrives. The cost is that a node cannot return to 0.3.0 after one start.

**What had to stay.** `DeliverHeartbeats` looked unused, but 0.4.0 sends it as a probe. `LeaseKey::Removal`, `Step::DetachTrees`,
`SnapshotChange::Create` and `OwnershipChange::Reclaim` keep their variant indexes, and stored rows have some of them. The
replay of a log of format 1 still must not write newer records, so those checks now ask for `is_format_1`.

**A surprise.** Six tests of the replica comparison failed, because their harness had never activated version 4. They had compared
stored bytes, which now end in a checksum that is local to the replica.
