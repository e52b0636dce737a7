# Placement: explicit groups in cohorts

## Problem

Stripes name a placement group, and groups cannot split: extents record the group id. The layout must
be even, keep failure domains apart, let nearly every node take part in a rebuild, and cope with nodes
that register one by one and with growth from 8 to 1,000 nodes.

## Options

Only the chosen one was built. The others were rejected on paper.

- **Computed placement (CRUSH, rendezvous hashing).** No table, but the load is binomial: with 400 slots
  per node the standard deviation is 20 slots, so the fullest of 400 nodes is about 15% above the mean.
  Epochs and previous holders need a table per group anyway.
- **One table, balanced by slot count.** New groups go to the new, empty nodes, after which the counts
  are even and no old data ever moves.
- **Rebuild onto the least loaded node.** An empty replacement would receive all 400 slots, and 12 TB
  through one node at 200 MB/s takes 17 hours.
- **Chosen: one table, balanced within each cohort** of groups that were created together. A rebuild
  picks the node with the fewest incomplete slots; rebalancing fills the replacement afterwards.

Groups are filled from two weighted queues, one of failure domains and one of nodes per domain. An
entry's priority is `(picks + random[0, 1)) / weight`, which gives exact proportions and a new random
order in each round.

## Measured

Test profile (opt-level 1), one run, on a machine with a load average of 60 on 32 cores, so the times
are upper bounds. The layouts are those of `planning/tests.rs`.

| | 400 nodes, 20 domains | 1,000 nodes, 50 domains |
|---|---|---|
| Groups (8+3), encoded map | 14,546, 2.1 MB | 36,364, 5.2 MB |
| Slots per node | 400 to 401 | 400 to 401 |
| Creating the layout | 95 ms | 73 ms |
| Planning one node's rebuild | 17 ms | 20 ms |
| Receivers of that rebuild, most slots on one | 398, 2 | 400, 1 |
| Sources, most groups on one | 380, 22 | 959, 12 |
| Adding 5% more nodes: moves, and moves for a perfect balance | 7,500, 7,619 | 18,700, 19,047 |
| Slots per node afterwards | 375 to 383 | 374 to 382 |

The busiest source is in 22 of the 400 groups, against a mean of 10.5, because pairs of nodes are random
and not balanced. That costs up to 2x in a rebuild that is limited by source disks.

One simulator run had 7 metadata nodes with 256 shards, and 400 stand-in storage nodes that started 10 ms
apart. The cluster was healthy after 10 s of virtual time, with no slot moved. Idle, the metadata nodes sent
150 kB/s in total. One node's death and rebuild took 13 map versions and 54 MB to all watchers together.

## What went wrong

- Planning an already balanced cluster took 120 to 215 ms, mostly to shuffle all slots for the donor
  samples. Comparing the extreme loads first brings it to 10 to 31 ms.
- Moving a preferred leader only to a lighter replica of the same group has local optima. Simulator seed
  25 ended with one of six nodes leading nothing and another leading two shards: they shared no group
  that the busier one led. A breadth-first search for a chain of transfers gives exactly 4 of 256 shards
  to each of 64 nodes.
- A node without a replica answered `NotLeader` with its own client's guess. When it had replaced the dead
  leader at the same address, the guess was that leader, so every caller came back to it forever. Only a
  replica gives a hint now.
- The cached map was assumed to be harmless when stale. In seed 41 of the test with faults during moves,
  all metadata nodes lost power 0.5 s after a new one had become a voter. It won the controller's election,
  but no other node's cached map had its address, so none could ask it for a newer map. Writing the map
  sooner only narrows that window, because a follower learns of a voter from the Raft log first. Nodes now
  announce themselves to the nodes that they know.
- Founding guarded only its own copy of the map. In seed 105 the background map poll of two nodes had
  fetched version 1 from a coordinator that then lost its disk, and they ran that founding while their disks
  held the successor's. Version 1 is no longer served to watchers.

## Reasons for smaller rules

- When a replica moves, a voter that is down is removed just before the learner's promotion, so the group never depends
  on the new voter.
- Drains and rebalancing move one slot per group, and only while all its holders are up.
