# Longer log batches under load

The figures are from the [unlanded tree](unlanded-work.md).

## Problem

1,000 mounts created 24,900 files of 16 KiB per second, against a target of 50,000. A metadata node sent 8,050 packets per
second, of which 2,650 were Raft's, and synced 412 times. A storage node synced 550 times, with 5.8 fragments each. The disk
path was half of a storage machine's busy time.

## Tried

On a node with over 64 clients, each further group or fragment in a batch delayed the next sync and the next Raft requests by
0.5 ms, up to 4 ms. `experiments/batch-intervals.patch` restores that.

| Setup | Figure | With | Without |
|---|---|---|---|
| Simulator, 80 mounts | Raft requests per publication | 0.40 | 1.13 |
| One machine, 100 mounts and 8 metadata nodes at 1 ms; three alternating runs | Creates/s | 2,517, 2,174, 2,612 | 2,325, 2,433, 2,330 |
| | Renames/s from random names | 1,678, 1,602, 1,630 | 1,427, 1,363, 1,581 |
| | Warm farm job, s | 4.91, 5.25, 4.91 | 4.92, 5.17, 4.70 |
| 1,000 mounts on separate machines; one run | Publish step of the job, s | 2.4 | 2.1 |
| | Creates/s after 3 s | 26,300 | 28,300 |
| | Renames/s after 3 s | 12,800, with two of 15 nodes excluded | 14,200 |

No job gains, so it was removed. The wrong guess was that Raft sends most packets of a loaded node. Queueing already forms
batches there, and most packets belong to clients, each of which has too few requests for one node to share any. The
simulator has no such queues.

## Roofline

From one machine of each tier, and the mean utilization at 28,300 creates/s. The machines are those of docs/scale.md.

| Per create | Packets, both ways | Of which required | Bytes | Machine time | Creates/s at 100% |
|---|---|---|---|---|---|
| Metadata | 10.6 | 6: a lookup, the create and the commit | 4.5 KB each way | 1.6 ms | 38,000 |
| Storage | 9.4 | 6: three copies | 51 KB received | 1.3 ms | 38,000 |
| Clients | 15 | 12 | 44 KB sent | 4.2 ms | 38,000 |

So no single tier limits, and the target needs a quarter less time in each. The tunnel between the machines takes about 30% of
the busy time of both server tiers. No function of ours exceeds 2% in any tier. On a storage machine the largest item is the
first touch of page cache memory in a VM, with 20%.

Not built: the same three holders for a mount's successive files, whose requests would carry the TCP acknowledgements. By
arithmetic the busiest of 24 nodes would then have 18% more load than the mean instead of 11%.
