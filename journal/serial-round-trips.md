# The round trips of the main job's changes

## Problem

At [full size](full-size.md) a job spent 2.9 of its 5.8 s on writing and publishing 20 files, while all tiers were a third busy. A `Mutate` took 10 to 11 ms
inside the best leaders, whose syncs took 0.5 ms. That looked like two round trips where one should do.

## Where a commit's time goes

The leaders' metrics of one round of `d3fe7e2c`, as means in ms. `ExecuteStep` is one commit and nothing else.

| Leaders | Share of their CPU time that the host took | `DeliverMessages` | `ExecuteStep` | `Mutate` |
|---|---|---|---|---|
| The best 9 | 0 to 8% | 4.0 to 4.8 | 6.2 to 7.6 | 10 to 12 |
| 3 others, with starved followers | 3 to 5% | 5.4 to 6.8 | 10.0 to 11.5 | 14 to 15 |
| 4 that were starved | 9 to 24% | 7.2 to 10.2 | 16 to 23 | 21 to 27 |

**There was no second round trip.** Over a fifth of the mutations are renames, which also wait 17 to 20 ms for the target's shard, and that adds 4 ms to the mean.
But a commit took 1.5 to 2.7 times as long as the average request to a follower. With [thrifty replication](thrifty-replication.md) it needs both
chosen followers and the leader's own disk. The hedge hardly helps: it waits for twice a commit's duration, and started for 0.2% of the entries.

## Options for the commit

In the simulator, 15 mounts make 2,000 creates per second in one shard of five replicas, for 2 s. A packet takes 0.25 to 2.4 ms, and 2% take up to 10 ms more.
A sync takes 0.3 to 0.7 ms. Three followers are paused for 3, 9 and 20% of the time, in periods of 1 to 20 ms. The starved leader is paused for 15%, and its syncs take up to 8 ms.
Times are ms at the client, of which about 3.5 are its own round trip. Each cell is one run with the same seed. The simulator charges no CPU time.

| Followers that get an entry at once | Requests in flight per follower | Mean | p99 | Requests per entry | Starved leader: mean | p99 |
|---|---|---|---|---|---|---|
| 2 | 2 | 9.2 | 21.0 | 0.6 | 10.9 | 28.4 |
| 2, as before | 4 | 8.9 | 21.5 | 1.0 | 10.9 | 32.1 |
| 2 | 8 | 8.8 | 22.5 | 1.7 | 10.6 | 30.2 |
| 3 | 8 | 7.7 | 19.1 | 2.2 | 10.0 | 29.0 |
| 4 | 2 | 7.5 | 17.4 | 1.0 | 9.8 | 27.3 |
| **4, chosen** | 4 | 7.2 | 17.4 | 1.7 | 9.3 | 26.8 |
| 4 | 16 | 7.0 | 17.4 | 3.6 | 9.3 | 27.0 |

The number of followers decides, and the window does not. So no follower is deferred if the shortest round trip to the chosen ones exceeds 0.3 ms. A job has 120 commits in series, so 1.7 ms
each would be 0.2 s. On one machine and within a rack, deferral stays, since it saves a seventh of the tier's CPU time. The threshold is an estimate and was not tuned.

## Early replies

A job asked for 10.9 early replies, and got 6.8. At half a round trip each they gain about 20 ms per job. Lookups took 0.2 to 0.7 ms
in leaders, against 0.02 ms for the reads of a step without changes. If all of that is the wait for such entries, it costs about 35 ms. **So they gain nothing here**, for 54 requests per job.
They stay, because a single job in the same cluster has no concurrent readers. That 30% of `WaitForAcknowledgement` failed fits the two deferred followers of five, which rarely get a ticket before it expires.

## The hot shards of the clone

A trace of each mount's requests showed five per directory that a new mount walks through: the name, the inode, the leases, the listing and the times.
The times were needless, because the grant that the walk had just waited for covered them. An idle mount also asked for them while its term was being renewed. Both are gone.
At full size, all reports together were 12 to 18% of the requests to the two hot nodes. The gain in time has not been measured.

The other requests of a warm clone on the root's leader came from the measurement: its script wrote the start time into the root directory, which revoked 2,000 leases before each round.

## What stands in the way

| Cost per job | Why it stays |
|---|---|
| 60 lookups of 5 ms, before a create and twice before a rename | The kernel sends them one by one, and only `/proc` tells that a change follows. See [publication.md](publication.md#not-built) |
| The second commit of 20 renames | The same page has the rejected designs. A temporary name `NAME.tmp` avoids it |
| 20 creates in the workspace | An [owned tree](../docs/semantics.md#owned-trees) avoids them, as `workspace run` does |
| Fragments before 40 commits, about 9 ms each | See below |
| Four starved machines led a quarter of the shards | Their commits took three times as long, with any fanout. Only moving the leaders helps |
| About 20 requests of each mount to the one shard of four new directories, which served 38,000 in a second | The split has to revoke the leases of 2,000 mounts first. [Spreading siblings](closed-loop.md#not-built) costs every other tree |

**With 2,000 sessions, almost nothing is staged.** A staged file needs its size in the session's [grant](../docs/design/space.md), which is 1/24 of a shard's reserve divided by
the session's rank. By that arithmetic it is about 1 KB here, and the leaders packed 1 to 3 MB, where the workspaces of their shards had 43 MB. Each such file still spent staging credit, and 2 requests per job asked for more, which no longer happens. A commit without a grant would need a refusal
by the shard and a fallback to a stripe. It was not built: it would save 0.2 s in the workspaces, but each metadata machine would send about 100 MB/s for that time, and this network costs CPU time per byte.

## Wrong guesses

- **That the window of Raft requests was full.** It may have been, but four times the window gains only 0.2 ms.
- **That the first change in a clone's directory costs its lease.** The trace showed that, but only because the test cluster split directories at 16 entries.
