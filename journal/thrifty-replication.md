# Which followers get an entry at once

## Problem

Each entry went to all four followers by itself, and each of them synced it, although a commit needs two. At the small batches of a large
farm, that is 8 messages and 5 syncs per entry where 4 and 3 would do. [commit-path.md](commit-path.md) has the whole account.

## Options

| Question | Option | Result |
|---|---|---|
| Which followers | The two with the lowest average delay | Not built. The others' samples would come from larger appends, and an average reacts late |
| | **Those that commit a broadcast entry first** | One entry per heartbeat interval goes to all. That also delivers the deferred entries, so the choice costs no message |
| When the others get the rest | A timer per follower | Not built. It is one more wake-up per interval |
| | **With the next broadcast, or else with the answer to a heartbeat** | A follower of a group that falls idle is complete within two intervals, 140 ms |
| How a late follower is noticed | A periodic check | Not built. At 2 ms it would wake a node as often as its entries do |
| | **One timer per group, which each commit cancels** | It runs for twice the last broadcast's duration and 2 ms, so it also covers the leader's own disk and long links |

## Measured

`bench cost` with 100 mounts, 15 metadata nodes and 24 storage nodes, at 2,000 creates of 16 KiB per second. Two runs each on an idle VM,
whose host was busy during the first.

| Per create | To all | Thrifty |
|---|---|---|
| Metadata CPU time, us | 4,033; 3,321 | 3,399; 2,878 |
| The mounts' CPU time, which shows the host's noise | 2,271; 2,074 | 2,513; 2,092 |
| Metadata context switches | 38.0; 39.3 | 31.7; 34.2 |
| Packets | 36.9; 37.6 | 30.1; 30.6 |
| Median latency, ms | 10.2; 8.5 | 17.0; 8.7 |
| p99, ms | 61; 23 | 49; 27 |
| Closed loop: metadata CPU time, us | 1,590; 1,178 | 1,521; 1,246 |

A saturated cluster gains nothing, because its queues have already formed batches. On a machine with a load of 20 to 90, 3 to 6% of the entries were late.

The price is in the tail. A commit waits for the slower of two followers instead of the second fastest of four, and after a failure one
commit waits for the timer. In the simulator, the loss of both chosen followers or of two disks delays no commit by 10 ms.
On a network with jitter the price is also in the mean, so [no follower is deferred there](serial-round-trips.md#options-for-the-commit).

## Wrong guesses

- **That a group of three can defer one follower too.** No promise forbids it. But a test that loses two of three disks right after a `close` then
  lost that file, which the third replica had always received in practice. So each entry goes at once to at least three replicas.
- **That two fifths fewer appends are two fifths fewer syncs.** All nodes of that cluster share one disk. With fewer requests its syncs got
  shorter, and so did the batches.
- **That it is enough not to queue an append.** raft-rs answers each acknowledgement with all pending entries, which would keep a deferred
  follower at one append per round trip under load. So its acknowledgements update the progress directly.
