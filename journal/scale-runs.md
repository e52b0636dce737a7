# Earlier runs at scale

These runs predate staged small files and the [present handling of failovers](tail-latency.md). [docs/scale.md](../docs/scale.md) has the current results.

Measured with [`stripefold bench`](../docs/benchmarking.md) on up to 184 virtual machines, with TLS, checksums and
durability on. No operation failed or gave a wrong answer. **The minimum throughput goals are met; the stall goals are not.**
[journal/scale.md](scale.md) has the bottlenecks.

| Role | Machines | Cores each | Processes |
|---|---|---|---|
| Metadata | 24 | 8 | 24 nodes; 48 shards with 5 replicas |
| Storage | 80 | 4 | 400 nodes with `--threads 1`, 5 per machine and failure domain; code 8+3 |
| Clients | 80 | 4 | 240 FUSE mounts with `--threads 1` and 1,760 library clients, each with its own sessions and connections |

Each figure is one run of commit `d27a46f`, unless another is named, with `node_out_timeout` 10 s, `garbage_retention`
20 s and `min_rebuild_rate` 2 MiB. The machines share hosts and differ in speed by up to 2x. Their network is a tunnel that
uses their own cores and has a round trip of 2 ms or more, so latencies are far above those of a LAN.

## Throughput

Files have 16 KiB and go to 4 shared directories, from 8 workers per client. Rates include each phase's start and its slowest machine.

| Work | Result | Design goal: minimum; target |
|---|---|---|
| Durable creates for 60 s | **101,100/s**; p50 111 ms, p99 1.0 s | 50,000; 100,000 |
| Cold reads of all 6.1 million through another client | 235,500/s | |
| Unlinks of all of them | 94,200/s; longest 9.2 s | |
| Their 406 GB of fragments | Reclaimed 28 s after the last unlink | |
| `mix`, open loop at 240,000/s for 60 s | **238,500/s**; p50 1.0 ms, p99 60 ms | 60,000; 120,000 |
| 320 write streams of 512 MiB | **10.4 GB/s**, or 14.2 GB/s with parity | 8; 16 GB/s (missed) |
| 320 read streams | **10.4 GB/s**; 21 GB/s until the first streams end | 8; 16 GB/s (missed) |
| Plain TCP from the client to the storage machines | 18.4 GB/s | |

About 6% of the operations of `mix` reached the metadata tier, as 26,700 requests/s beside 38,200 renewals/s. A cold read
costs one lookup and a create two log entries, so those rows show what the tier itself sustains. Writes with parity reach
77% of the TCP rate, and reads 57%.

During the creates the median machine was 61% busy in the metadata tier, 79% in storage and 62% among the clients. In the first
4 s the directories split and the clients connect, which stalled creates for up to 4.3 s.

| Share of the cluster above | 1/4 | 1/2 | All | All, as a share of linear from 1/4; from 1/2 |
|---|---|---|---|---|
| Creates/s, seconds 5 to 30 | 30,900 | 70,600 | 112,100 | 91%; 79% |
| Cold reads/s | 96,600 | 159,900 | 235,500 | 61%; 74% |
| Unlinks/s | 32,300 | 79,600 | 94,200 | 73%; 59% |
| Stream writes, GB/s | 2.8 | 5.7 | 10.4 | 92%; 91% |
| Stream reads, GB/s | 3.8 | 5.6 | 10.4 | 68%; 94% |
| Plain TCP, GB/s | 4.5 | 9.8 | 18.4 | 102%; 94% |

The goal is 80% of linear. The smaller clusters ran at the same time on disjoint machines. The quarter had the slow node
of the next section, which raises the shares that are based on it.

## Faults

Each client uses every shard of a split directory, so one slow leader stalls all of them. From the middle of
the first creates on, one metadata machine lost about 45% of its CPU time to its host. Its mutations took 400 to 900 ms, against
under 100 ms on most others, and it kept regaining its shards. That hides the faults at full size, so the table also has a quarter-size
cluster without such a node (commit `21fb66a` without link-time optimization, `min_rebuild_rate` 40 MiB).

Each cell has p99, the longest operation, and the share of clients with an operation above the column's threshold.

| Period | 2,000 clients, closed loop at 90,000 to 105,000/s; 1 s | 2,000 clients, open loop at 71,000/s; 1 s | 500 clients, open loop at 25,000/s; 500 ms |
|---|---|---|---|
| No fault | 1.3 s; 2.8 s; 100% | 1.6 s; 7.7 s; 100% | 127 ms; 242 ms; 0% |
| SIGKILL of the busiest metadata node, first 3 to 4 s | 1.6 s; 4.5 s; 100% | 3.2 s; 5.7 s; 46% | 361 ms; 596 ms; 10% |
| A storage machine is destroyed, first 3 to 4 s | 2.0 s; 4.6 s; 100% | 1.6 s; 6.1 s; 98% | 180 ms; 363 ms; 0% |
| Its rebuild, in which a second machine is destroyed | 1.4 s; 5.8 s; 100% | 1.7 s; 6.1 s; 100% | 1.1 s; 3.0 s; 100% |

In the open loops each generator ran at 70 or 75% of its own closed-loop rate. The larger one had 390 storage nodes, its kill came while
the backlog of its start remained, and its period without a fault includes the killed node's return. All files were read back afterwards.

- The killed node's shards had new leaders after 0.2 to 0.4 s; one needed a second election, at 0.7 s. The goal of 500 ms for the longest stall is missed.
- In the closed loop, 13 GB were rebuilt in 24 s, mostly at 1.9 MB/s per node, which is the configured floor. Health was `ok` about 23 s after the
  second loss. It was `unavailable` for 2 s in between, during an election in one of the slow node's shards.
- In the quarter, the floor was above what the storage machines could do, so the rebuild saturated them.

| Event, in a closed loop at peak load | 2,000 clients; 1 s | 500 clients; 1 s |
|---|---|---|
| All clients get SIGKILL and restart | Connected within 2.8 s; 4.4 s; 13.3 s; 100% | Full rate in the 2nd second; 493 ms; 1.1 s; 2% |
| A header that as many clients read is replaced | The writer waits 0.3 to 0.6 s; 3.1 s; 3.8 s; 91% | The writer waits 0.2 s; 321 ms; 552 ms; 0% |

No header read was stale. The files of the killed generators were not read back.

### A slow metadata node

The runs above predate the controller's exclusion of slow leaders. It was measured on 8 metadata nodes of 8 cores,
with 500 clients that create 45,000 inline files per second in an open loop. After 10 s, 24 busy loops start on one node. The first two rows alternated on one cluster.

| p99 in ms, three runs | Before the loops | Their first 10 s | The next 16 s |
|---|---|---|---|
| `9510423`, without the exclusion | 53, 41, 45 | 2,106, 721, 206 | 4,731, 459, 329 |
| `8fff48e`, which excludes one node in eight | 74, 51, 214 | 625, 230, 329 | 82, 139, **1,250** |
| `b70c901`, one in four, on slower machines | 1,250, 246, 115 | 2,106, 1,971, 2,106 | 789, 919, 659 |

The node lost its shards 5 to 9 s after the loops began, except in the bold run, where another node had used up the limit. The last row's final
period includes the backlog of those seconds; its longest operation took 461 ms. The full size was not repeated.

### Failover with 2,000 clients

On the same layout, 2,000 clients create 40,000 inline files per second, open loop (`b70c901`, three runs).

| Event | Longest operation |
|---|---|
| The clients connect and the directories split | 1.9, 1.4, 1.7 s |
| SIGKILL of a metadata node. **The goal of 500 ms is missed** | 724, 466, 1,404 ms |
| Its shards move to their new preferred leaders, 6 s later | 674, 493, 638 ms |

The elections took about 0.3 s; one shard of the third run needed a second one. A planned transfer stalls almost as long as a kill,
so most of the time is spent after the election, on a cause that is not known. Each client machine runs 200 clients on 4 cores.

In a closed loop with 16,000 workers (`8fff48e`, one run), this layout reached 65,800 creates/s, 188,200 cold reads/s and 63,200 unlinks/s.
The longest of each took 2.2, 1.8 and 4.8 s.

## Rebuild

Commit `9e5f17a`, with the default `min_rebuild_rate` of 10 MiB: 20 storage nodes at 8+3, on 3-core machines of their own, hold 4 to 8 GB apiece, mostly
in large files. 100 clients run an open loop, and a node gets SIGKILL. The rate is the restored bytes per surviving node, from the assignment of the
slots until the last one is complete. The table has every run of that commit, in their order on one cluster.

| Client load | Survivors | Rate | p99 before, during, after | During / before | 12 TB on 400 nodes, **extrapolated** |
|---|---|---|---|---|---|
| 3,000 cold reads/s of 16 KiB | 19 | 11.2 MB/s | 14, 13, 12 ms | 0.9 | 45 min |
| 3,000 creates/s of 16 KiB | 18 | 10.5 MB/s | 53, 78, 35 ms | 1.5 | 48 min |
| 1,000 creates/s of 2 KiB to 1 MiB; 9 busy loops on each of two survivors | 17 | 10.4 MB/s | 47, 74, 37 ms | 1.6 | 48 min |
| 3,000 creates/s of 16 KiB; two kills 21 s apart | 15 | 10.6 MB/s | 47, 57, 43 ms | 1.2 | 47 min |

[Promise 5](../docs/architecture.md#promises) needs 8.4 MB/s and a ratio below 2, and each run meets both. The p99 of these machines also varies without a rebuild:
against the 11 to 14 s after it, the second and third rows would be 2.2 and 2.0. The extrapolation divides 30 GB per surviving node by the rate.

Commit `2e012bf` ran five times on a new cluster of the same layout, with 4 to 7 GB per node. The table has all five, in their order. The rebuild lasts from
the assignment of the slots until health is `ok`, which took 23 to 36 s. The normal p99 was defined beforehand: it pools the 28 to 32 s before the kill and
29 or 30 s from 2 s after the rebuild.

| Client load | Survivors | Rate | p99 before, during, after | Normal p99 | During / normal | 12 TB on 400 nodes, **extrapolated** |
|---|---|---|---|---|---|---|
| 3,000 creates/s of 16 KiB | 19 | 9.7 MB/s | 43, 52, 48 ms | 45 ms | 1.1 | 52 min |
| 3,000 cold reads/s of 16 KiB | 18 | 11.4 MB/s | 12, 14, 11 ms | 11 ms | 1.2 | 44 min |
| 3,000 random accesses/s of 4 KiB, 30% of them synced overwrites | 17 | 11.2 MB/s | 16, 23, 18 ms | 17 ms | 1.3 | 45 min |
| 300 creates/s of 64 KiB to 1 MiB, each with a rename | 16 | 10.7 MB/s | 42, 47, 48 ms | 44 ms | 1.1 | 47 min |
| 300 cold reads/s of those files | 15 | 13.4 MB/s | 21, 27, 19 ms | 20 ms | 1.3 | 37 min |

Each run meets both limits, and its ratio is at most 1.5 against either period alone. Without a rebuild, no storage machine was more than 25% busy,
so these runs say nothing about a saturated cluster. The times leave out the detection of the loss, about 63 s by default. After the fifth rebuild,
the 50 GiB of large files that were written before the first were read back and verified.

Each restored byte costs 8 bytes of traffic, and these machines saturate near 21 MB/s, so the design goal of 25 MB/s is missed.

**Divide `min_rebuild_rate` among nodes that share a disk or a slow link.** [The journal](rebuild.md#measurements) has runs on one disk.

## A build and a storm on separate machines

Commit `a613b21`, with 3 metadata and 6 storage nodes (4+2) on 2-core machines and a round trip of 3.3 ms. git 2.39.5 is built with
`make -j16` on an 8-core machine. One mount extracts, a second builds, and a third verifies.

| | Local disk | Stripefold | Ratio |
|---|---|---|---|
| untar | 0.69 s | 95 s | 138 |
| Build | 23.9 s | 29.3 s | 1.23 |
| No-op build | 0.51 s | 0.85 s | 1.7 |

`tar` makes one call at a time and pays several round trips for each file.

| 64 threads on 4 mounts of 2 machines, 4 directories | Per second | p50 | p99 |
|---|---|---|---|
| Durable creates of 16 KiB | 970 | 53 ms | 191 ms |
| The same with a rename | 430 | 106 ms | 629 ms |
| Cold reads | 7,400 | 6.5 ms | 39 ms |
| Unlinks | 1,150 | 29 ms | 220 ms |

A kernel runs one change per directory at a time, so at most 16 are in flight here.

## Resources

Idle, after the creates, while every client holds leases. The smaller cluster was not repeated; its figures were published in `a9f0cd4`.

| | 40 storage and 5 metadata nodes, 200 clients, 0.6 million files | 390 and 24, 2,000 clients, 7.5 million files |
|---|---|---|
| Metadata node: memory, threads | 164 MiB, 31 | 640 MiB, 42 |
| Connections | 250 | 2,430 |
| CPU; traffic in and out | 5% of a core; 0.16 MB/s | 16% of a core; 0.6 MB/s |
| Restart until it serves | 1.4 s | 1.1 s |
| Storage node: memory, threads | 46 MiB, 8 | 148 MiB, 17 |
| Connections; during the creates | 20; 140 | 40; 350 |
| CPU; traffic | Below 1% of a core; below 5 kB/s | 0.4% of a core; 1.4 kB/s |
| Restart of a machine's nodes until they serve | 0.6 s | 1.4 s |
| Mount: memory, threads | 70 MiB, 10 | 76 MiB, 15 |
| Client: traffic | 3 kB/s | 5 kB/s |

Idle traffic grows with clients times metadata nodes. The largest metadata process of the run had 910 MiB.

On one machine, one metadata node and three storage nodes that each hold a fragment of every file (commit `14f9b58`;
[details](key-value-store.md)):

| Files of 16 bytes | 0.2 million | 2 million | 20 million |
|---|---|---|---|
| On disk: metadata; fragment index | 85 MB; 33 MB | 0.3 GB; 0.19 GB | 2.1 GB; 0.87 GB |
| Peak anonymous MiB under creates: metadata; storage | 200; 90 | 289; 218 | 691; 550 |
| The same after a restart | 68; 36 | 71; 79 | 42; 75 |
| Restart of the cluster without page cache | 2.4 s | 3.6 s | 2.9 s |

The growth is the block cache filling. From 26 to 34 million files memory was flat, at 720 to 800 MiB for metadata and 570 to
600 MiB for storage.

### Metadata larger than memory

Commit `aa5c412` without link-time optimization. One metadata node with 10 shards and 8 cores holds 40 million files, 7.1 GiB, in
160,000 directories. A cgroup limits it to 1 GiB, which leaves about 0.4 GiB of page cache. Four clients with 256 workers run
[`bench namespace`](../docs/benchmarking.md#a-large-namespace), each operation in a random directory. Ranges cover three alternating runs of 3 to 4 s.

| Operation | Per second, all in the page cache | With 1 GiB | Disk reads; kB per operation |
|---|---|---|---|
| `stat` | 13,600 to 23,000 | 10,500 to 11,100 | 2.2 to 2.6; 15 to 17 |
| The same, open loop at 2,000/s | p50 1.6 to 3.9 ms, p99 5 to 15 ms | p50 2.3 to 2.4 ms, p99 6 to 18 ms | 2.3 to 3.0; 16 to 40 |
| Failed lookup | 18,300 to 30,500 | 19,300 to 24,700 | 0.1 to 0.2; 1 to 4 |
| Listing of 250 files with `stat`, 32 workers | 890 to 1,350 | 530 to 600 | 78 to 88; 510 to 580 |
| Create in a new directory per worker | 26,300 to 41,800 | 32,900 to 46,400 | 0.0; 0 to 3 |
| Create in an old directory | 6,800 to 10,800 | 6,200 to 8,300 | 0.2 to 0.7; 1 to 17 |
| Unlink | 10,400 to 13,600 | 4,700 to 6,100 | 3.0 to 3.5; 19 to 35 |

The disk does 60,000 random reads per second. A `stat` needs the entry and the inode, so its limit is 30,000/s; the node's CPU ends it
earlier, at 0.6 ms per `stat` with its lease. With the disk limited to 5,000 reads per second and saturated by `stat`, 1,000 creates/s had a
p50 of 2 ms and a p99 of 124 ms.

Three replicas with 1 GiB each, on one disk, had no election in 30 s of all these workloads but the listing, at 10,500 operations/s; the longest took 340 ms.
A node that replaced a killed one on the same machine received 700 MB in 6.1 and 6.3 s, or 113 MB/s. Larger stores were not measured.
