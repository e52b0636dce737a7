# Restart of a full storage node

## Problem

A full node has up to 100 million fragments in 12 TB. Three parts of its start grew with that, and after a power cut all nodes do them together.

## Inventories

A start listed every slot on every node of its group: 115 bytes sent per fragment at 4+2, and more at 8+3.

| Option | Result |
|---|---|
| Digests of id ranges, computed on request | Not built. They save the network, but each peer still scans its index |
| One maintained digest per pair of slots | Not built. One write in flight, or torn by the power cut, makes it list the whole slot |
| Digests by a hash of the id | Not built. The index cannot list such a bucket without a scan of the slot |
| One maintained digest per pair of slots and shard | Chosen. A shard is a range of the index. 400 slots and 40 shards need about 2 MB |

The digests are written with the index, under a prefix that 0.4.0 ignores, and with the log position that they reflect. If an older program has moved that position,
they are computed again from a snapshot while writes continue, which XOR allows. The comparison once per `scrub_interval` still lists everything.
Its timer began at each start, so a node that restarted more often never made it. A file now has the time of the last one.

Simulated, 8 nodes at 4+2 that all lose power while idle; bytes per node, above those of an idle node:

| Fragments per node | Sent with listings | Sent with digests | Log bytes read |
|---|---|---|---|
| 3,750 | 451,130 | 20,533 | 5.5 MB |
| 37,500 | 4,332,037 | 26,485 | 5.1 MB |

The reads are the last segment and the first page of the scrub. Each write that a power cut tears adds the listing of one shard in one group; that was not measured.

## A damaged index

It was rebuilt from the whole log, which takes 17 hours at 200 MB/s.

| Option | Result |
|---|---|
| A second log with the heads of all records | Not built. It reads sequentially, but needs its own garbage collection and can disagree with the segments |
| A summary record before the seal | Not built. 0.4.0 would take it for damage |
| A summary behind the seal | Chosen. It is removed with its segment, and 0.4.0 never reads it, so it needs no activation |

A summary can hide a damaged record that a scan would have dropped, as an intact index does. So the segments from the one in which a replay found damage are scanned.

In the runs above, with segments of 2 MiB, the index of 61 and 614 MB was rebuilt from 8.8 and 29 MB. Real processes, `dev` profile, warm caches, one run each on a loaded machine:

| Fragments; log | Start | Start without the index | Bytes read by the process |
|---|---|---|---|
| 21,000; 43 MiB | 0.15 s | 0.21 s | 22 and 27 MB |
| 232,000; 475 MiB | 0.25 s | 1.8 s | 31 and 29 MB |

That extrapolates to 13 minutes of CPU time for 100 million fragments, and 5 minutes of seeks. The compactions of so large an index are not included.

## The number of segments

A start lists the directory and checks each segment's length (I8). With 190,000 files on ext4 and cold caches, that read 3,500 blocks of the directory and 11,800 of inodes:
100 s if each is a seek. Checking later would let a truncated node accept writes. Segments now grow with the disk instead, so that there are at most 47,000, or 26 s.
