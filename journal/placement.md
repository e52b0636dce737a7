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

The table predates the [balancing of pairs](#the-busiest-survivor).

One simulator run had 7 metadata nodes with 256 shards, and 400 stand-in storage nodes that started 10 ms
apart. The cluster was healthy after 10 s of virtual time, with no slot moved. Idle, the metadata nodes sent
150 kB/s in total. One node's death and rebuild took 13 map versions and 54 MB to all watchers together.

## The busiest survivor

Measured in the [unlanded tree](unlanded-work.md), and ported from there.

We lost each of 100 nodes of a real layout in turn: 400 nodes, 8+3, one failure domain each, 400 slots per node.

**As a receiver**, the busiest survivor always got 2 slots: 0.5% of the lost node, or twice the mean. 400 slots do not divide among 399 nodes.
That costs no time, because receivers restore in proportion to their remaining bytes and the sources decode. For 12 TB in an hour it writes 17 MB/s.

**As a source**, a survivor is in 10 of the lost node's groups on average. With random groups the busiest was in twice as many. New groups now swap
members whenever that evens out the number of groups that two nodes share.

| Swap attempts per slot | Groups of the busiest source: median, range | Planning time, dev profile on a busy machine |
|---|---|---|
| 0 | 20, 18 to 24 | 44 ms |
| 4 (chosen) | 13, 13 to 15 | 290 ms |
| 16 | 13, 12 to 14 | 690 ms |
| 64 | 12.5, 12 to 14 | 4 s |
| 4, with 20 failure domains | 15, 14 to 16 | 135 ms |
| 4, after 40 nodes were replaced one by one | 17, 15 to 25 | |

A decode needs 8 of 10 sources. Without any steering, a source in 13 groups sends 2.6% of the lost bytes instead of 4.0%, against a mean of 2.0%.
For 12 TB in an hour that is 87 instead of 133 MB/s. Rebuilds and rebalancing ignore the pairs, so the last row has lost half of the gain.

## Outages of a failure domain

A rack of a full cluster holds about 330 TB, and was rebuilt after 60 s like a single node. With three parities, its data still survives two failures.

| Option | Result |
|---|---|
| A longer timeout while the whole domain is down | Not built. When its first node returns, all others are overdue at once |
| A second counter and a shared setting | Not built. Both would need new formats |
| The node's one downtime counter advances at a thirtieth of the rate | Chosen. It is replicated already, and after ten minutes it leaves 40 s for the last nodes |

Nodes that have just returned still count towards the outage. In the simulator, an outage of ten timeouts with a new controller and a staggered return moves
no slot. With one more failure, the existing rule for groups with two lost slots starts the rebuild within a sixth of the timeout.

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

## The cost of a map version

At full size the controller excluded storage nodes 190 times in 4 minutes. They were the eight nodes each of machines whose hosts took their CPU time, so the
exclusions were right. But each was a map version, and so was its end.

CPU time with 420 nodes and 14,546 groups, in a loop over 25 maps, three alternating runs:

| Per version that changes only the slow nodes | Before | After |
|---|---|---|
| The update | 457 bytes | The same |
| Each process copies and installs the map | 675, 388, 394 us | 14, 11, 9 us, since versions share the table of groups |
| Each storage node searches all slots for rebuilds | 792, 625, 541 us | Skipped unless a group has changed or a rebuild runs |
| Each storage node stores the map, at most every 2 s | 2.2 MB, and 3.2 to 3.7 ms to encode it | Skipped |

The controller also collects such changes for 2 s at that size. Metadata nodes still store each version, because a recovery compares its number with that of a replica.

Wrong guess: that mounts recompute a placement per version. They have no derived table.
