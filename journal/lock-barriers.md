# Stopping a former lock holder without a clock

## Problem

A lock is in one shard and protects files in all. Four fixes had each bounded one delay of the holder's changes: its term, TCP's
retransmissions, a relay's pause and the waits in leaders. A full send buffer and a stopped clock
[passed all of them](bugs/former-holder-passed-other-shards.md).

## Options

Only the last one was built.

| Option | Result |
|---|---|
| The data's shard asks the lock's shard before each change | A round trip per change, and a pause after the answer has the same effect |
| Each change carries a recent time of its leader | It trusts that leader's clock, needs new methods for all changes, and does not cover mounts of 0.5.0 |
| The next holder carries a fencing token to each shard | Its reads and third mounts need the token too, so every request changes |
| The holder registers each shard that it changes with the lock's shard | A takeover needs only those shards, but each handover of a contended lock costs another commit. It can be added to the barriers |
| Evict the former holder | A mount whose return of a grant was lost would be fenced hours later |
| A barrier in each shard, which a client lifts after it has verified its locks | Chosen. It costs one commit per shard at a takeover, and nothing otherwise |

## Cost

A takeover waits while any shard has no majority. Without a clock, a shard that is down looks like one that only the lock's leader
cannot reach. Three tests had taken a dead holder's lock during such an outage. They now end the outage when the lock
has waited beyond the session's expiry, and assert the same results. Their earlier forms are the expected failures `known_issue_lock_passes_during_an_outage_…`.

A registration of the changed shards was designed, and not built. The set must be kept per client, since a lock outlasts its session, and a session needs a mark that its client registers at all.
Any change of any process counts while its mount holds a lock, and the set can shrink only at the cost of a commit per handover. So a mount that runs jobs soon registers every shard,
and only a holder that has changed few shards would gain. A holder that has changed the stopped shard has to be waited for in any design without a clock.

Two further ways to pass a lock during an outage were examined, and neither is safe:

| Option | Why it fails |
|---|---|
| A shard fetches the barriers that it has missed before a new leader serves | A leader that is only cut off from the lock's shard keeps its term, and never fetches them |
| The reachable replicas of the shard promise to log the barrier first | A minority cannot stop the majority that the lock's leader does not reach |

The three expected failures have a rename of the holder under way in the stopped shard, so a registration would not change them either.

A client with locks renews once more after each session that it opens, which happens mostly in its first seconds.

## Wrong guesses

- **Raising the barriers at the expiry is simpler.** A mount of 0.5.0 cannot lift one, so it would lose its unconfirmed operations
  although nobody had taken its lock.
- **A barrier per session suffices.** A holder with a stopped clock can open a new session.

## Reads

A holder with stopped clocks [read the next holder's writes](bugs/former-holder-read-later-writes.md).

| Option | Result |
|---|---|
| A renewal after each new version of a file | Not built. It adds a round trip to each file that a job reads under a lock |
| A renewal beside each read | Not built. The pause can fall between the two answers |
| Compare the ctime in the reply with the mount's clock | Not built. A clock would decide |
| The read names its session, and the leader looks for a barrier after it | Chosen. It costs about 10 bytes, and only on mounts that have used a lock |

A refused read is repeated without the check, and only ends the terms of the locks. Failing it would give `SIGBUS` to the programs of a
fenced mount, and lifting the barrier would make reads wait for the locks' shards even if no file has changed.

## Mounts of 0.5.0

A tester found that a barrier fenced a healthy mount of 0.5.0, at any time after a partition in which its return of an idle grant was lost. The sessions of such mounts are now exempt
(`barrier_stops_the_sessions_of_its_client_that_are_not_exempt`). Only the leader's memory knows them, because `restart-mount` changes a session's release.
