# The main job at full size

**Question.** With 2,000 mounts and 400 storage nodes, where does the time of the farm job go, while logs stream and a storage machine dies and is rebuilt?
And at which load does the cluster stop following? One machine holds about 100 mounts, and its tiers share their cores, so it shows neither the hot spots that 2,000 mounts make nor a tier's own limit.

## Method

20 metadata machines of 8 cores, 400 storage nodes on 50 machines of 4 cores in 25 racks, and 2,000 real mounts on 80 machines of 6 cores. The settings are the defaults, except
for `node_out_timeout` of 5 s, so that the rebuild begins during the jobs, and a `storage_capacity`. The nodes hold 59 GB, not petabytes.
Each mount runs one job of `bench farm`, and appends to a log with an `fsync` once per second. Two seconds after the start, all 8 nodes of one storage machine are stopped.
Each machine's `/proc` counters were read once per second, and the metrics of all nodes and mounts around each round. A mount's counts include its log's appends, which are about a tenth of its mutations.
Every byte that was read was verified, and no job failed.

The network is a tunnel that runs on the machines' cores. Its round trip is 2 ms when idle. The hosts take 5 to 12% of the average machine's CPU time, and up to 63% of one's.

**The limit is about 1.2 s**, the greatest of three counts:

| Bound | Count | Time |
|---|---|---|
| One job's serial steps | 102 durable changes of two round trips and a sync of 0.5 ms; 190 reads of one round trip; 1,800 FUSE requests of 20 us | 0.9 s |
| Network | 1.8 MB read and three copies of 0.9 MB written per job, or 9 GB, at 7.5 GB/s. That is the best rate that we reached, not a proven maximum | 1.2 s |
| CPU | An estimated 1 ms per change and 50 ms for the rest of a job, on 840 cores | 0.4 s |

## Before the changes

Commit `d3fe7e2c`, one round. Times are seconds from the common start.

| | Half had finished | 90% | The last | Mean duration | What it waited for, per job |
|---|---|---|---|---|---|
| Clone | 0.3 | 0.5 | 1.1 | 0.32 | Lookups in one shard that all jobs share |
| Read 150 inputs | 2.0 | 2.8 | 5.3 | 1.74 | 166 reads of fragments: typically under 5 ms, the slowest 1% over 100 ms |
| Write 20 objects | 2.8 | 3.9 | 6.6 | 0.83 | A create: 15 ms on average, under 50 ms for 99%. A `close`: fragments, then a commit, 24 ms |
| Publish them | 4.6 | 5.5 | 10.0 | 1.70 | The same, two lookups of 5 ms, and a rename: 30 ms on average, under 100 ms for 99% |
| Wait for another job | 5.0 | 5.9 | 10.1 | 0.54 | A job on the next machine |
| Verify its objects | 5.2 | 6.1 | 11.5 | 0.26 | 20 lookups and reads |
| Remove; **the whole job** | **5.3** | **6.2** | **11.6** | 0.06 | **4.4 times the limit. The long tail is 5.4 s** |
| The rounds before and after, without a fault | 5.6; 5.8 | 6.7; 6.4 | 11.8; 9.8 | | |
| The first round, on new mounts and without logs | 10.5 | 12.0 | 15.2 | | The clone takes 2.1 s, and the reads 3.1 s |
| The rebuild of 1.6 GB | | | About 14 | | `node_out_timeout`, then about 6 s of work |
| An append to a log | | | | | Typically 16 ms, the slowest 1% 173 ms, the longest 1.1 s |
| **Up to the 90%, share of the cores' time** | **Computing** | **Sending** | **Other kernel work** | **Taken by the host** | **Idle** |
| Metadata machines | 15% | 9% | 9% | 10% | 58%. Their disks were 26% busy |
| Storage machines | 18% | 12% | 7% | 6% | 57%. Their disks were 28% busy |
| Client machines | 29% | 7% | 1% | 8% | 54%, while each job waited for one request |

Computing is the time of Stripefold's processes and the jobs, with their system calls. Sending is the tunnel and the interrupts.

**The machines mostly waited.** Of a job's 5.5 s, 2.0 s were 113 mutations, of which the leaders took about three quarters, and their syncs 3%. Reads took 1.4 s, and 92 lookups at leaders 0.5 s.
So the work goes into fewer and shorter round trips, not into CPU time.

**The last ones had slower machines, or waited for those.** Of the last 200 jobs, 75 ran on the three machines whose hosts took 50 to 62% of their CPU time. Another 75 ran on the three machines that wait for those jobs' objects.
The same three were slow in every round. The dead storage machine did not show. A file system cannot move a job, so this tail is the scheduler's to repeat.

## Harder loads

The same cluster and commit, one run each.

| Load | Result | Cause |
|---|---|---|
| 2,000 jobs through `workspace run` | **24.1 s** | 3,040 `GetPartitionReport` per job: [each `stat` of a shared directory](#stat-of-a-hot-directory) asked 40 shards |
| 4,000 mounts, half of them new | 12.4 s; 90% at 15.2 s; the last at 28.7 s | The reads take 4.9 s, beside 800,000 TLS handshakes |
| 8,000 workers create files of 16 KiB | 53,600/s; 62,000 to 70,000/s from the third to the eighth second | The storage machines are 67% busy, and the others 45% |
| Its first second, in 4 new directories | **1,100 creates** | One shard has all four until they split |
| With a rename from a random name | 18,900/s | |
| An open loop of 16,000 creates/s | Median 26 ms; the slowest 1% 0.2 to 0.4 s after the first 3 s | |
| Streams, written; read | 4.4; 7.5 GB/s | The storage machines are 56% and 31% busy |
| 2,000 mounts start | The storage machines are 48% busy for 20 s | Each mount connects to each node |
| All of these | 190 exclusions of slow storage nodes in 4 minutes, and up to 87 map versions per round | |

## `stat` of a hot directory

`workspace run` resolved each target's path twice, with two `stat` calls of its directory each time. The times of a split directory are in all its partitions, and a hot one has no leases. So 20 targets cost 80 times 38 requests.
100 mounts had not shown it, since their directories hardly split, over few shards. `mkdir -p`, `test -d` and `os.makedirs` do the same, so both ends changed.

| Option | Result |
|---|---|
| The command asks only for the type and the inode number, with `AT_STATX_DONT_SYNC` | Chosen. It then needs no report |
| One leader gathers the reports for all clients that wait | Chosen. 100 simulated mounts that each `mkdir` and `stat` 12 times on 20 shards sent 4,166 requests instead of 24,020 |
| Any node gathers, as for `statfs` | Not built. 20 nodes that each ask 40 shards without a pause send nearly as many requests as the clients did |
| Reuse a result for some milliseconds | Rejected: a `stat` must show each completed change. A variant that reused the running round fenced a mount in the test, because a report was older than its own change |

## The whole load

**Question.** Do 160 metadata cores carry 50,000 creates/s, 60,000 other operations/s and 8 GB/s for 5 minutes with a steady p99, while a storage and a metadata machine fall silent? And twice
the operations on 4,000 mounts? The creates alone kept the storage machines above half busy, so this needs three times their cores, and more for the clients.

**On these machines, no.** One run of commit `d3fe7e2c`, with 100 storage machines of 6 cores and 100 client machines of 8. The hosts took about 20% of all CPU time, and up to 65% of one machine's.
An otherwise idle cluster then needed 60 ms for the median create and 560 ms for the slowest 1%, so this run says little about latency. It did show what a starved node does.

| | Asked | Reached |
|---|---|---|
| Creates of 16 KiB per second, in an open loop | 47,000, and 3,000 among the other operations | 42,200 on average, on the 99 machines that ended in time. Periods of 20 to 30 s reached 24,000 to 59,000 |
| Their latency from the scheduled start | Steady | **A backlog from the first 20 s on: a median of 12 s, and a p99 that grew from 17 s to 59 s** |
| The longest create | 600 ms | **19 s** |
| Other operations per second | 60,000 | 62,200 with their creates; median 0.4 ms, p99 0.9 s |
| File data | 8 GB/s | **3.4 GB/s.** Only 28 machines had written their streams in time, and those read at the full rate |
| Wrong bytes; failed calls | None | None in the results. The created files were not read back |

No tier was saturated: the metadata, storage and client machines were 45, 28 and 30% busy. The silent metadata node's shards had new leaders after 0.43 s. 4,000 mounts were not tried at these rates.

**Both stalls of 19 s were one starved leader.** At the start, the host of the node with the hot shard took 61% of its time, and a mutation took 842 ms there. After the fault, a node that had lost 56% led three shards,
and took 282 ms against 10 to 59 ms on the others. Every worker visits every shard, so all soon wait at that one.

| Why it lasted | State |
|---|---|
| The controller took a slow node with more requests than the median for an overloaded one, and kept its shards there | It now [excludes a starved node](tail-latency.md) despite its load, except the leader of the only busy shard |
| Each mount reported up to 10 slow operations at once. Their searches for blockers and paths were half of that node's requests | A mount now prepares one report at a time, and searches for no blocker of an operation that has ended. The gain is not measured |

## After the changes

The first cluster's sizes on new machines, whose hosts took twice as much CPU time. Each build started two new clusters there, in the order new, old, new, old. The new build is `d85e3430` but for two commits on
repacking and on a rebuild's decoders. It has the changes above, and those of [hot stripes](storage-overload.md), [handshakes](handshakes.md), [map versions](placement.md) and [replication](serial-round-trips.md). The cluster measures them only together.

This is the new build's first round with the dead storage machine.

| | Half had finished | 90% | The last | Mean duration | What it waited for, per job |
|---|---|---|---|---|---|
| Clone | 1.0 | 1.1 | 1.3 | 0.79 | The shared shard; 0.2 to 0.6 s in the other rounds |
| Read 150 inputs | 1.9 | 3.1 | 4.6 | 1.22 | 123 reads of fragments: typically under 5 ms, and under 100 ms for 99% |
| Write 20 objects | 2.9 | 4.9 | 7.7 | 1.18 | A create: 23 ms on average, typically under 25 ms, and under 250 ms for 99% |
| Publish them | 5.7 | 8.0 | 11.0 | 2.67 | The same, and a rename: 41 ms on average, and under 250 ms for 99% |
| Wait for another job | 6.7 | 8.6 | 11.0 | 0.93 | A job on the next machine |
| Verify its objects | 7.1 | 9.3 | 11.7 | 0.46 | 20 lookups and reads |
| Remove; **the whole job** | **7.2** | **9.4** | **11.8** | 0.07 | **6 times the limit. The long tail is 2.4 s** |
| **Up to the 90%, share of the cores' time** | **Computing** | **Sending** | **Other kernel work** | **Taken by the host** | **Idle** |
| Metadata machines | 14% | 9% | 7% | 15% | 55%. Their disks were 28% busy |
| Storage machines | 14% | 9% | 4% | 10% | 63%. Their disks were 27% busy |
| Client machines | 20% | 5% | 1% | 18% | 56% |

Of the last 200 jobs, at least 115 ran on seven machines whose hosts took 52 to 64% of their CPU time, and 36 on machines that waited for those.

| Both clusters of each build | Old | New |
|---|---|---|
| Median job in the three warm rounds, s | 20.9, 14.4, 6.5; 10.4, 7.9, 5.8 | 7.7, 7.2, 6.6; 7.7, 7.9, 5.1 |
| Their mean time for the reads, s | 2.5, 2.2, 1.5; 3.2, 3.1, 1.9 | **1.9, 1.2, 1.2; 2.1, 2.0, 1.1** |
| Their mean time to publish, s | 7.6, 6.2, 2.5; 3.0, 2.2, 1.9 | 3.0, 2.7, 2.7; 2.9, 3.1, 2.1 |
| Median job on new mounts, s | 15.2; 12.9 | 13.2; 8.9 |
| Median job through `workspace run`, s | 44.9; not run | **7.5; 11.9** |
| Closed loop, creates/s | 46,800; 22,600 and 38,800 | 26,200; 34,100 and 47,500 |
| Streams written, GB/s | 3.2; 3.4 | **2.4; 2.3** |

**The reads are a third faster, and `workspace run` several times. Commits show no gain beyond the hosts' noise, and streams were written more slowly both times.** The old build had excluded 6 and 9 storage nodes as slow
before that phase, and the new one none. So the streams probably waited for starved nodes that the former, slower reads had exposed. That is not proven.

The reference cluster ran once more with `d85e3430`, to see whether 1,000 jobs now take 5 s. They took [5.8 to 6.2 s](../docs/scale.md#1000-mounts).

## What stands in the way

| Obstacle | Measurement | What would remove it |
|---|---|---|
| 100 durable changes in series per job | 2.0 to 3.0 s of a job, at 17 to 25 ms each; the limit assumes 4.5 ms. Even the best leaders need 6.5 ms for a commit, since a loaded round trip takes 5 ms | Machines that are not starved. Owned workspaces save 20 of them. A create that shares the commit of its `close` needs a lease of the name |
| Small files take a further round trip to the storage nodes | 4.3 fragments per file. Among 2,000 sessions a space grant is too small for staging | Staging without a grant |
| Every job visits every shard, so the slowest leader sets the pace | One node at 159 ms against 7 to 21 ms on most left the closed loop 26,200/s. It stayed for 15 s, after an overload had ended all exclusions | A node that reports the time for which its threads were ready and not running |
| New directories start on one shard | 300 to 26,000 creates in the first second | A policy that splits a directory when it is made |
| The tail | Machines with half their CPU time | The scheduler repeats their jobs |
