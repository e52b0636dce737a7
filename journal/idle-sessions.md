# What a mount costs per shard and node

With 1,000 mounts on 15 metadata nodes, a farm job of 0.2.0 (39 s with settling) cost 482 `KeepAlive`, 175
`PollRevocations`, 117 `PollLeadership`, 30 `OpenSession`, 16 `CloseSession` and 21 `RecordAccesses`. A mount kept a
lease for 30 minutes, and for all that time renewed its term every 1.25 s and polled all five replicas.

| Option | Verdict |
|---|---|
| One node renews for all shards | Not built. Its failure would end every term |
| The first mutation creates the session (RIFL) | Not built. An open needs a session before any mutation, because a purge asks only sessions, and a stripe id contains the session's id |
| Release unused leases sooner | Not built. Each job would read and lease the shared trees again |
| Park idle sessions, so that no purge waits for them | Not built. The next open would need a round trip, and a delayed request to park could let a purge miss an open file |
| The client gives its term back | Rejected for the same reordering. The term just runs out, and the client polls until a reply says that this is logged |
| Merge renewals into the long poll | Not built. A term counts from the request, so holding the reply shortens it |
| Separate the term from the session's life | Chosen |

## The changes

- **A term only while it is used.** Other sessions are renewed at 1.5 requests per second in total. Mutations need no
  term. Letting them renew the session would gain little, because pin requests travel in the renewals.
- **Read leases survive a lapse.** A comment claimed that shards forget revocations that have timed out. That is true only
  for write leases, so a renewal now returns its log index, and the client drops the write leases up to it.
- **Sessions stay open, and a mount opens them when it starts.** This moves 30 requests, 30 log entries and the handshakes
  out of a mount's first job, and removes them from later ones. The end of each first term is one more entry.
- **One follower reports a new leader,** instead of four that each report only their own election. If it fails together
  with the leader, the next renewal finds the successor.
- **Reads renew half as often** from a shard's 65th session on ([earlier](mount-cpu.md#method) with over 5 nodes), since a lapse no longer empties the cache.
- **Any node combines requests that concern many shards.** A `statfs` is one request instead of 17, and a mount's access
  times are one instead of one per shard. A slow operation asks at most two shards per inode for its blockers.
- **A map update has each distinct slot once.** A synthetic map of 400 nodes shrinks from 2.23 MB to 0.46 MB.

## The costs

- The first call in a shard after 10 idle seconds misses the cache. The lapse and the new term are a log entry each.
- A purge waits for two renewals of each idle mount: 20 s with 15 nodes, which `garbage_retention` hides, and 85 s with 64.
  When space is short it waits for one, because the mount then starts a term.
- Every dead mount delays the purges of all shards, and a rollback of one shard fences every mount.
- Grants of space go by a session's rank among all mounts, and no longer among the recently active ones.
- A mount without a term finds a silent leader by itself, at its first call there, until the map shows the node as down.

## Simulated latencies

15 metadata nodes of 36,000 packets/s, a round trip of 3 ms, and an open loop of inline files into 4 new directories.
Each row is one run. The simulator charges no CPU time, and the old design was not run for comparison.

| Mounts | Creates/s | Event | Longest create |
|---|---|---|---|
| 500 | 5,000 | Start | 120 ms |
| 1,000 | 5,000 | Start | 325 ms |
| 300 | 1,000 | A node pauses; resumes | 357 ms; 22 ms |
| 300 | 1,000 | A node loses power; restarts | 367 ms; 103 ms |

After a fault, single creates took about 315 ms for 3 s, and once more in the sixth second. We did not find the cause of the latter.
