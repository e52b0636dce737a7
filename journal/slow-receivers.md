# Slow receivers of a rebuild

**Problem.** On 400 nodes, 99.6% of a rebuild ran at 7.6 MB/s per survivor and the whole at 6.3, because [one disk](rebuild.md#what-the-logs-of-those-runs-show)
wrote almost nothing for 44 s. A receiver without links to its sources kept its slots for ever.

## When a slot moves

A move is an ordinary assignment: the epoch rises, the slow node stays a source, and the slot is incomplete until the new holder has listed and restored everything.
So a wrong move costs only time. But it discards the progress of up to 30 GB.

| Rule | Verdict |
|---|---|
| Receivers report the sources that they cannot reach | Not built. It needs a new report, and says nothing about a slow disk |
| Move what is left when the median receiver has finished | Not built. It adds a whole slot's time |
| Move after some seconds below `min_rebuild_rate` | Not built. Hard disks are always below it, and a short stall would discard 40 minutes of work |
| Add up each node's delay against the others, and move at a sixteenth of a slot's time, or 3 s | **Chosen.** It needs only the heartbeats, and scales with the slots |

A node gains no delay at 90% of the median rate, or if it finishes within 1.2 times the others. The first values were 75% and 1.5. By calculation they leave a node at 70% in place,
which misses the promise; the rebuilds of 12 s below cannot tell the two apart. The controller does not know whether the receiver or its sources are slow. So a slot moves at most twice,
at most a quarter of the nodes count as slow, and the new holder copies from the former one for as long as that is faster than a decode.

Simulated with 48 nodes at 8+3, fragments of 512 KiB, and data for 12 s at `min_rebuild_rate`. Healthy links have 130 or 200 MB/s. MB/s per survivor with the first values, one seed each:

| Fault | Without moves | With |
|---|---|---|
| None; data for 15 s | 10.0 | |
| Five links at 40 MB/s; the same | 10.0 | |
| One disk writes 2 MB/s | 2.2 | **9.7** |
| Two links at 8 MB/s | 6.4 | 6.4 |
| Five links at 8 MB/s | 5.6 | 5.6 |
| Eight links at 6 MB/s, and two lost nodes | 1.6 | 1.5, after 40 moves |

**Slow links remain.** A receiver at 70% of the rate gains 3 s of delay only when so short a rebuild ends. And a group with three slow sources has no spare, wherever its slot goes. That is our explanation of
the last two rows; it was not traced.

## Tried against slow sources, and removed

With five slow links the other receivers reach only 88% of their rate, like the 81% on 400 nodes. The pacer does not credit the time in which all batches wait for slow peers.

| Change | Rate until the tail, MB/s | Whole rebuild |
|---|---|---|
| None | 9.3 | 5.6 |
| Up to 1 s of unused time is credited | 9.8 | 3.7 |
| The same without bursts, at 1.5 times the rate | 9.3 | 5.4; 6.4 as before with two slow links; 7.2 instead of 3.7 with three and another seed |
| No node's share falls below the mean | 10.1 | 4.3 |
| Moves after 2 s | 9.4 | 4.8 |

The slots with slow sources decided each of these runs.

## Nearly full nodes

A node at 95% received a slot only if no other could, so 20 of 400 nodes once received a whole rebuild, at 2.7 MB/s per survivor. But that percentage excludes the rebuild reserve. Such a node now
counts three times in the choice. With 94 of 100 nodes full, no node gets over 3 of the lost node's slots; the 5 free ones would have got about 20 each.
