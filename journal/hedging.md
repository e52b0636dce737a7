# Hedging requests to storage nodes

[Overload from many clients](storage-overload.md) later changed the budget and the stall rule.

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

## Saturated links

Streams on 400 nodes sent 1.3 times the bytes that the code needs. The simulator got links with a rate, and
reproduced it: 4 clients write 256 MiB each to 24 nodes at 8+3. The table has the bytes sent per required byte
for two seeds. A stall holds one connection for up to 600 ms, like a retransmission timeout.

| Step, each added to the previous | Client links full | Every 8th node at 1/4 of the rate | Client links full, stalls | Node links full, stalls |
|---|---|---|---|---|
| Before | 1.92, 1.82 | 1.93, 1.80 | 1.93, 2.03 | The write timed out |
| Limit from the longest recent probe delay* | 1.27, 1.16 | 1.45, 1.55 | 1.15, 1.13 | 1.19, 1.01 |
| Progress acknowledgements instead of latency* | 1.01, 1.01 | 1.14, 1.13 | 1.44, 1.53 | 1.54, 1.51 |
| And at least the usual latency | 1.01, 1.01 | 1.06, 1.05 | 1.09, 1.05 | 1.12, 1.12 |
| And 1 s before the first response, with placement by load | 1.01, 1.01 | 1.01, 1.01 | 1.01, 1.01 | 1.02, 1.03 |

\* With 96 MiB per client, at which the old code sent 2.4 to 3.7 times.

The cause: only a complete response counted as a sign of life, and a probe waits behind seconds of fragments.
Each false alarm rewrote every running stripe of that node. Most came at the start of a stream, before any
latency was known. On separate machines the ratio is now 1.01. Two paused nodes add 72 to 86 ms to a simulated
stream on a fast link. On a local cluster, a paused node raised a stream's longest write from 13 to 18 ms to 87 to 95 ms.

- Statistics alone (second row) cannot tell one slow node from a paused one.
- Progress acknowledgements alone (third row) were expected to be enough, and were worse with stalls. Nothing
  distinguishes a retransmission timeout from a pause within 100 ms. A rewrite takes the usual latency itself,
  so waiting that long at most doubles the cost of a real pause.
- The first guard for the start of a stream counted the nodes that were silent together. 4 of 20 seeds of the
  regression test still had one false alarm just after the first response. Counting the nodes with an
  older running request gave none in 60.
- Short requests are probed only after their usual latency. A create storm on separate machines went from 1.3
  to 0.2 probes per create.

**Placement by load** is a separate gain. With a random group, all uploads of a stream end up waiting for the
slowest node. Choosing among 8 groups by the number of running requests cut the second column's time from 39
and 35 s to 25 s. One stream alone gained little (5.8 s, where an equal share takes 6.3 s), because its requests
end together and the counts return to zero. Weighting the counts with each node's recent latency gave 2.7 and 2.9 s.
