# Hedging requests to storage nodes

## Problem

A killed node resets its connections, but a paused one or a stalled disk just stays silent. A request
may wait at most 100 ms extra, and the controller needs seconds to declare a node down. Sending a
request again elsewhere solves that, but under overload every request is late, and repeating them all
adds to the overload.

## Options

Measured in simulated time with `crates/stripefold-sim/tests/data_path/latency.rs`: 32 writers and 32
readers of files up to 220 KiB on 8 nodes. The longest request without a fault takes 6 ms. The last
column makes every disk slow (50 to 200 ms per sync), where no hedge can help. First seed of each test.

| Policy | 2 nodes killed | 2 nodes paused | 1 disk stalled | Rewrites per 512 files, all disks slow |
|---|---|---|---|---|
| No hedging | 7 ms | 12 s | 10 s | 0 |
| Hedge everything after 50 ms | 7 ms | 105 ms | 56 ms | 671 |
| Adaptive delay with a budget | 7 ms | 10 s | 10 s | 21 |
| The same, and silent nodes are avoided | 7 ms | 61 ms | 10 s | 19 |
| **The same, and stalled disks are avoided** | 7 ms | 61 ms | 65 ms | 17 |

A fixed delay more than doubles the writes of a slow cluster, and pays the delay twice when the second
attempt meets the other paused node. A budget alone is used up at once, because a paused node delays a
large share of all requests. So the cause has to be identified, and two causes are exempt from the budget:

- **Silence.** The node answers nothing, not even a probe that needs no disk. An overloaded node still
  answers something.
- **A stalled disk.** The node answers probes, but one request is far overdue while requests that
  started no earlier have completed. Under overload they are all late.

## Wrong guesses

- Probes seemed to be enough. A node whose `fdatasync` hangs answers them promptly (fourth row).
- The first version called a node silent after a fixed 40 ms. On a slow link a probe waits behind
  megabytes of fragments, so every node would look silent and each suspicion would add a stripe to the
  queue. This was found by calculation, not in a run. The limit now also waits for the usual latency of
  the requests ahead of the probe, so with deep queues detection can take longer than 100 ms.
- Silence is counted in timer expirations and not in elapsed time. Otherwise a client that is
  descheduled for 50 ms suspects every node that it was waiting for.

## Cost

A hedge avoids the late node, so in a small cluster it can have a smaller k, and that stripe keeps its
overhead. On a machine with twice as many runnable threads as cores, 1 to 16 of the 256 stripes of a
1 GiB file were rewritten. Stored bytes, orphans included, were at most 3.5% above the code's 1.5 GiB.
Large writes have since stopped being hedged for mere slowness ([streams.md](streams.md)).
