# What the health `ok` rests on

**Problem.** In six independent tests the health was `ok` while a node counted as redundancy that it lacked, and later failures
lost data. Each time some part of the system had seen the damage, or had a reason to look and did not.

## Storage nodes

A heartbeat now has two facts: whether the disk is suspect, and for which sum of timelines the inventories were compared.

| Option for a disk that has shown damage | Verdict |
|---|---|
| Scan the whole log before serving, as 0.4.0 did | Rejected. The node serves nothing for a day on 12 TB |
| Keep its slots incomplete until a scrub ends | Rejected. At most m slots of a group can be incomplete, so real rebuilds would wait |
| Verify only the segment with the damage | Rejected. It needs a second rule for escalation, and a damaged index names no segment |
| Verify everything while serving, with the health `degraded` | **Chosen**, for any corrupt fragment and any rebuilt index |

The cost is one read of the disk per incident. By calculation that is about a day for 12 TB on an idle hard disk, and two weeks at the default
`min_rebuild_rate` under constant clients. `wait` blocks for that time.

The comparison after a rollback could have followed the timelines that a storage node witnesses. But it would then run before the
repair, while shards call unknown stripes pending, and the health would be `ok` until the node's next heartbeat. So the controller
sends the sum and requires it back.

Wrong first version: every starting node made the health `degraded`. An existing test showed that adding an empty node did so too.
Only holders of complete slots count now.

## Metadata nodes

| Option for a damaged Raft log | Verdict |
|---|---|
| Stop, and take a new identity, as before | Fails if a majority is damaged, and one old bit per node is enough for that |
| Rewrite the record from memory | The entries are no longer in memory |
| Remove the segments up to the damage after a checkpoint | **Chosen.** It is the ordinary truncation, so it adds no state |

A start can skip a corrupt record only if it knows what the record held, and a damaged header does not even name the group. Each
record has its group's vote and last entry, so one later record per group is enough. The scrub has them written within a minute of any change,
which costs one small batch per minute. In a test that flips a bit at 60 places of a log, each node either refuses to start or keeps
every acknowledged entry.

That rule also closed a hole that the repair would have opened. If the only segment is deleted, its successor has all votes but
no entries. A start now compares each group's last record with the entries that it has.

Not built: opening a node with an uncovered corrupt record as a passive copy. Its own writes would make the damage look covered, so it needs a
durable marker, and that would outlast the return of a file that was only moved away.
