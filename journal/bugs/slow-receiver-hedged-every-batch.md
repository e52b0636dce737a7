# A slow receiver hedged most of its batches

**Found by** `slow_receiver_does_not_limit_a_rebuild`, whose default seeds failed after other changes had shifted its schedule.

**Cause.** If the node with the slow link gets two slots, it requests up to 16 batches at once. Its link makes them all late, so it asked a second decoder for
9 or more of them. The second answers then crossed the same link.

**Fix.** A node hedges at most two batches at a time. In kB/s per survivor; the test needs 476:

| Rule | Seeds | Failed | Lowest |
|---|---|---|---|
| Before | 14 | 3 | 423 |
| Hedge only if no answer has arrived for half of the limit, or for all of it | 14 each | 2, 1 | 409, 438 |
| A decoder counts the cube of its own backlog | 14 | 2 | 454 |
| One hedge at a time | 36 | 0 | 544 |
| **Two hedges at a time** | 50 | 0 | 533 |

**Cost.** A third late batch waits for a hedge to end. With a slow source, the lowest rate of 10 seeds was 811 instead of 739. Real nodes were not measured.

**Test.** That one, whose limit and seeds are unchanged.

**What remains.** The test still fails at 1 of 60 seed offsets, with 461. In that run the slow node decoded four batches for other nodes, which filled its link for 5 s.
It accepted two before it knew its latency, and two more because the callers' limits had grown to 2 and 7 s. Its own backlog did not count, since that needs a listing and two heartbeats.
Assuming the median latency before the first decode changed nothing, and was removed. Adding its own pending batches to its estimate is left to try. That makes all
receivers refuse more often, so it needs a measurement on real nodes.
