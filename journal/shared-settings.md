# Settings that safety depends on

**Problem.** Each process trusted its own file. After a rolling restart with a lower `lease_term`, leaders stopped waiting for a
mount that still used the term of its session. An audit of every use of every setting found five more.

| Setting | Hazard | Fix |
|---|---|---|
| `lease_term`, `session_timeout` | A leader ends a lease or a lock that its holder still trusts | In the map, and logged with each session |
| `garbage_retention` | A client pins an open file after half of its value; a leader deletes after its own | The same; a leader uses the longest of its sessions |
| `metadata_replica_count`, `erasure_code`, `node_out_timeout` | One mistyped file takes effect whenever its node leads the controller | In the map |
| `election_timeout` | A restarted follower waited for the lease of its *new* value, and could vote within the old one | The lease is at most 200 ms, and a restart always waits that long |
| `leader_lease_reads` | None: the follower states the lease that it grants | |
| `directory_split_entries`, `shard_count` | None: they were logged already | |
| All others | None: they bound one process's resources, or are recorded in what it writes | |

**Options for a change.**

| Option | Verdict |
|---|---|
| `admin set` | Explicit, but an edited file and `local up --set` would silently stop working |
| The leader's file wins | That is the hazard |
| All live metadata nodes agree | Chosen: the documented rolling restart works, and one wrong file only causes a warning |

The map alone is not enough, because a mount can renew its lease while it has an old map. Sending the new term with each renewal
would need a second protocol for the time in which both terms are in use. A session that keeps its terms needs none; the price is that a
lower value reaches a mount only with its next session.

`election_timeout` could have been stored on each node's disk instead. The cap needs no state, equals the default's lease, and
with a longer timeout costs at most one round trip per 200 ms of reads.
