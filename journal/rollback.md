# Old and damaged metadata disks

## Problem

Three reproductions on version 1:

| Fault | Result |
|---|---|
| A changed store version on all three nodes, undone a few seconds later | Each node had taken a new id, and the cluster never served again |
| All metadata directories restored from a cold copy | The old state was served, and stripe ids were used again |
| Node 2 killed, files written, nodes 0 and 1 killed, node 1 rolled back, nodes 1 and 2 started | `ENOENT` for saved files; after node 0 returned, groups without a leader |

The only witness was a peer's record of a node's log counter. In the last two cases no running peer has one that is new enough.

## What to witness

| Option | Verdict |
|---|---|
| Log counters on the storage nodes too | Tells which disk is old, but not whether the group has a replica that is current. It needs a reset when a rollback is accepted, also on nodes that are down. |
| Session ids in the fragments, which are log indexes | Free, but a session opens long before its commits, and inline files write no fragment |
| The client's index in each fragment write | Proves the previous commit, never the last one, and lets any client stop the cluster durably |
| A witness's acknowledgement before each reply | Exact, but one more round trip and sync on the write path |
| Each group's last commit, sent in the background | Chosen. Raft's election rule already compares logs with such an entry, so it forbids nothing that a correct run needs. |

Commits reach a storage node up to 50 ms late. Every acknowledged change has one exact witness, its mount, so the search for a leader carries
the mount's index. It cannot be verified, so it counts only between the start of a replica and its first leader.

A record file with a rename costs two syncs per update, too many for a disk that also syncs fragments. Overwriting one of two files
without a sync outlasts a killed process at once, and a power loss after 2 s, for one sync per 2 s.

## A mount that returns late

A mount compared only indexes, so it noticed nothing once the restored shard had passed its index again.

| Option | Verdict |
|---|---|
| Compare the term too | A restored group reaches the same term |
| A random token of the term in every reply | Exact, but needs a successor of every query and mutation |
| Attribute each reply to the process of its connection | Relays, early replies and the indexes of other shards in a reply have no such connection, so a healthy mount could be fenced |
| Refuse an index whose leader started after the mount had seen it | Clocks would decide |
| Checkpoints of an index and a token, from the searches for a leader and one request per 2 s | Chosen. A mismatch is a proof. It misses only a copy that is newer than all of the mount's checkpoints |

## Accepting a rollback

| Option | Verdict |
|---|---|
| Clear the witnesses | A storage node that is down brings the evidence back |
| Waive the election rule and skip terms | Handles a restore, but not a lost majority or two histories. Log indexes repeat, so old mounts cannot tell. |
| The best replica installs its own state as a snapshot at index and term `timeline * 2^48` | Chosen. Restore, lost majority and fork are one case, and the other replicas need no new code. It costs a snapshot per follower. |

`majority-loss.md` rejected such a command because of broken references between shards. They remain, for copies that were not
taken at the same time, and `fsck` names them. Repeated ids, epochs and returning replicas are solved by the timeline.

## Wrong guesses

- Witnesses were to keep the highest `(term, index)`. A restored group elects a leader with a higher term and would erase the evidence. They keep the highest index.
- Refusing per group looked sufficient. Idle groups then elect leaders on the restored disks, and putting the right disks back is a second
  rollback. One group whose majority lacks a commit now stops the votes of the whole node.
- Asking the storage nodes at start deadlocks when all addresses change at once, so they also report by themselves.
- Marking all slots incomplete after a rollback of the map would verify them, but no slot completes while more than m are incomplete. The inventory comparison does it.
- The segment log ended the process after `EIO`, below the code that decides what damage means. One failed sync left a node down until someone restarted it.
- A shard that was added while a node was down got only two founders. When one of them turned out to be rolled back, the shard had no majority
  without it, so the node waited for ever (2 of 200 seeds). Absent nodes now fill the list of founders.
- A map without storage nodes seemed to need no witness. The map file lags by a second, so a copy of a new cluster lists none, and the
  history forked (2 of 400 seeds). A restarted node now gives unlisted storage nodes time to report.
- A first test hid commits from the storage nodes by blocking links. The simulator delivered those messages after the partition, and the
  cluster refused for the wrong reason. The test now deletes the witnesses' files, and a twin without the mount shows that the cluster then serves.

## Reasons for smaller rules

- The file `NODE_ID-raft-rollback` records a proven rollback, so a restart without the witness changes nothing.
- All placement epochs move to a new timeline, because the storage nodes' fences can be ahead of the restored epochs.
- Storage nodes then compare their inventories and keep the slots that they received in the old timeline, because the
  restored map can list a slot on a node that has given it up.
