# The main job at full size, with confirmed reads

**Question.** This release confirms each read with a quorum, and checks locks at the receiver. What does that cost the farm job with 2,000 mounts and 400 storage nodes,
and where does its time go now? One machine shows neither the hot shards of 2,000 mounts nor the tail that uneven machines add, so this needs
the machines of [the first table](full-size.md#method). A second, later cluster answers what the changes since then gain there.

## Method

The sizes, the job, the logs and the limit of **1.2 s** are those of the first table. Each build starts a new cluster on the same machines. Its first round runs on new mounts,
5 to 8 s after they have started, which is sooner than in the earlier runs. Later rounds are 6 s apart. Each byte that a job read was verified, and each log was read back through another mount.

## Before the changes

Commit `a2d4ccf5`, in the round with the dead storage machine. Times are seconds from the common start.

| | Half had finished | 90% | The last | Mean duration | What it waited for, per job |
|---|---|---|---|---|---|
| Clone | 0.4 | 0.6 | 0.9 | 0.42 | The shared shard |
| Read 150 inputs | 2.0 | 2.8 | 4.5 | 1.64 | 136 reads of fragments: typically under 5 ms, and under 250 ms for 99% |
| Write 20 objects | 3.6 | 5.6 | 10.2 | 1.85 | A create: 39 ms on average, typically under 25 ms, and under 250 ms for 99% |
| Publish them | 8.6 | 10.7 | 15.6 | 4.89 | The same, three lookups of 28 ms, and a rename: 62 ms on average, and under 500 ms for 99% |
| Wait for another job | 9.3 | 12.7 | 15.7 | 0.95 | A job on the next machine |
| Verify its objects | 10.5 | 14.3 | 17.1 | 1.50 | 20 lookups, inodes and reads |
| Remove; **the whole job** | **10.7** | **14.4** | **17.2** | 0.13 | **9 times the limit. The long tail is 2.8 s** |
| An append to a log | | | | | Typically 22 ms, the slowest 1% 249 ms, the longest 0.6 s |
| **Up to the 90%, share of the cores' time** | **Computing** | **Sending** | **Taken by the host** | **Idle** | |
| Metadata machines | 16% | 8% | 27%, and 58% of one | 48% | Their disks were 34% busy |
| Storage machines | 19% | 8% | 16%, and 59% of one | 57% | Their disks were 22% busy |
| Client machines | 15% | 4% | 11%, and 48% of one | 70% | |

The last tenth of the jobs was spread over many machines. Of the twelve that had the most, ten had lost over a quarter of their CPU time to the host, or waited for one that had.

| Median job, s; one cluster per row, in this order | New mounts | Warm | Dead storage machine | Warm | Streams written; read, GiB/s |
|---|---|---|---|---|---|
| `a2d4ccf5` | 20.9 | 10.5 | 10.7 | 11.0 | 1.9; 4.7 |
| 0.5.0 | 19.5 | 8.9 | 8.3 | 9.2 | 2.1; 6.2 |
| `a2d4ccf5` | 23.2 | 16.0 | | | |

In the third cluster, a round with a metadata machine that was starved on purpose took 14.4 s, and one with a dead metadata machine and two dead storage machines 17.3 s, with a longest append of 2.9 s.
Its metadata nodes had other disks, because those of the first two were 90% full.

| Finding | Measurement |
|---|---|
| **Confirmed reads cost about a fifth of the job** | A lookup took 26 ms instead of 13.5 ms, and a job makes 94. The step that verifies took 1.6 s instead of 0.8 s |
| **No starved leader was excluded** | In the third cluster, a mutation took 13 to 17 ms on nine leaders, and 54 to 139 ms on five. All twenty kept two shards |
| New mounts saturate the storage machines with handshakes | 0.93 s of their CPU time per job, against 0.16 s, and 337 probes per mount during the round |
| Readers of a hot fragment wait for its cache to be filled | The server took 25 us typically, and over 0.5 s for the slowest 1% |
| A contended lock passes on 6 times per second | 179 of 2,000 mounts got it in 30 s, on idle machines |

## After the changes

New machines of the same sizes, whose hosts took as much CPU time. The first two clusters of the new build are `7a62744a`. The others also have the
[repair of the exclusions](bugs/latency-ended-exclusions-of-starved-nodes.md). The new build's nodes ran for 30 s before the mounts started, since it looks for starved nodes while idle.
The cluster measures all changes together. Each one's own gain is in [confirmed-reads.md](confirmed-reads.md), [rename-reservations.md](rename-reservations.md), [cache-groups.md](cache-groups.md),
[starved-leaders.md](starved-leaders.md), [simultaneous-mounts.md](simultaneous-mounts.md), [slow-hosts.md](slow-hosts.md) and [slow-receivers.md](slow-receivers.md).

| Median job, s; one cluster per row, in this order | New mounts | Warm | Dead storage machine | Warm | Starved metadata machine | Dead metadata machine and two storage machines |
|---|---|---|---|---|---|---|
| New | 10.3 | 7.7 | 9.5 | 9.7 | | |
| 0.5.0 | 18.7 | 12.2 | 12.2 | 9.9 | | |
| New | 13.4 | 9.0 | 14.3 | 11.8 | 9.3 | 11.5; longest append 0.7 |
| 0.5.0 | 17.3 | 7.4 | 7.1 | 8.7 | 8.4 | 14.3; longest append 2.2 |
| New | 13.2 | 10.1 | 11.8 | 7.9 | | |
| 0.5.0 | 22.9 | 12.6 | 13.2 | 14.0 | | |
| New | 12.5 | 10.8 | 9.5 | 11.4 | 11.3 | 11.7; longest append 1.1 |

**New mounts take 63% of the time of 0.5.0, and warm ones 95%, which is within the noise. The target was 60% for both.** So the warm job has only won back what confirmed reads cost.
The rounds with a starved or dead metadata machine took at most 11% longer than their cluster's mean warm round. Their longest call took under 2.5 s; the histogram has no bound at the target of 2 s. No job failed. In the third and fourth cluster, a mistake in the
script made the check of the logs of the last two rounds meaningless.

This is the last cluster's round with the dead storage machine.

| | Half had finished | 90% | The last | Mean duration | What it waited for, per job |
|---|---|---|---|---|---|
| Clone | 0.4 | 0.6 | 0.9 | 0.44 | The shared shard |
| Read 150 inputs | 1.9 | 3.6 | 6.3 | 1.80 | Reads: typically under 5 ms, and under 100 ms for 99% |
| Write 20 objects | 3.5 | 5.9 | 10.2 | 1.55 | A create: 29 ms on average, typically under 25 ms, and under 100 ms for 99% |
| Publish them | 7.0 | 11.4 | 16.6 | 3.83 | The same, lookups of 22 ms, and a rename: 45 ms on average, and under 250 ms for 99% |
| Wait for another job | 8.4 | 12.7 | 16.7 | 1.42 | A job on the next machine |
| Verify its objects | 9.4 | 14.0 | 18.1 | 1.15 | 20 lookups, inodes and reads |
| Remove; **the whole job** | **9.5** | **14.1** | **18.3** | 0.12 | **8 times the limit. The long tail is 4.2 s** |
| An append to a log | | | | | Typically 18 ms, the slowest 1% 129 ms, the longest 0.5 s |
| **Up to the 90%, share of the cores' time** | **Computing** | **Sending** | **Taken by the host** | **Idle** | |
| Metadata machines | 21% | 9% | 17%, and 39% of one | 53% | Their disks were 24% busy |
| Storage machines | 22% | 9% | 21%, and 59% of one | 48% | Their disks were 25% busy |
| Client machines | 17% | 5% | 25%, and 65% of one | 53% | |

Of the last 200 jobs, 190 ran on twelve machines. Each had lost at least 45% of its CPU time to the host, or waited for one that had.

| Other loads on 2,000 mounts, one run each | Result | Earlier |
|---|---|---|
| Each writes its own 47 kB of one file: median | 0.56 s | 17 s on 0.5.0, with a quarter of the metadata cores |
| Each appends to one file | 0.81 s | 1.9 s there |
| Each adds a file to a directory of 3,000, and lists it | 0.70 s for the listing | 11 s there |
| Each takes one lock | **12 handovers per second**; 358 mounts in the 30 s of the run | 6 per second on `a2d4ccf5` |
| Streams written, three runs | **1.3, 1.7 and 1.9 GiB/s** | 2.1, 2.1 and 2.5 on 0.5.0, alternating |
| Their median machine; the last one | 5.6 to 6.8 s; **10.6 to 15.4 s** | 5.7 to 7.6 s; 7.9 to 9.6 s |

In the first of those runs, the last two machines had lost about 70% of their CPU time, and mounts used 0.47 s of CPU time instead of 0.28 s. Late mounts now connect to storage nodes on demand, which probably explains that.

### The rebuild

400 nodes would move 30 GB/s at the promised rate, and these 50 storage machines carry 7.5 GB/s. So each ran one node, and **promise 5 was not measured at its size.** They held 172 GB of files, their caches were dropped,
and two fell silent. Open loops made 400 reads of 4 KiB and 400 creates of 2 KiB to 1 MiB per second. One run each, and every byte was read back.

| | `7a62744a` | 0.5.0 |
|---|---|---|
| Lost; until full redundancy | 10.3 GB; 18.3 s | 8.3 GB; 24.5 s |
| MB/s per survivor | 11.8 | **7.0** |
| p99 of reads before; during | 33; 47 ms | 33; 45 ms |
| p99 of creates before; during | 119; **346 ms** | 103; 103 ms |
| The files were written at | 4.1 GiB/s | 3.4 GiB/s |

The creates' cause is not traced. Fragments took as long as on 0.5.0, and mutations 14 ms instead of 8 ms, beside 22 changes of leaders.

## What stands in the way

| Obstacle | Measurement | What would remove it |
|---|---|---|
| Each hop waits for a host | A mutation takes 32 ms at the client, and a request that only returns a term 7 ms. The limit assumes 4.5 and 2 ms | Machines that are not starved |
| 100 commits and 100 reads in series | 3.8 s and 2.4 s of a job | [The remaining steps](rename-reservations.md#what-stands-in-the-way) need leases of names |
| Most reads still take two round trips | 80 requests for a term, so about 27 of 110 reads. A mount sends none to a leader that it considers congested, which is the likely reason | Measure it without that condition |
| Starvation moves among the machines | 0 to 36 changes of leaders per round, and 15 and 22 exclusions in the last two clusters. In the second cluster of the new build, a node that led four shards then lost 45% itself | Rank nodes by their delay under load only, and move no leader for a small difference. The exclusions' own gain on these machines is not measured |
| New directories start on one shard | The clone takes 0.4 s, and 1.4 s on new mounts | [A split at their creation](simultaneous-mounts.md) |
| The tail | Client machines with a third of their CPU time | The scheduler repeats their jobs |

## Wrong guesses

- **That a tenth fewer round trips would show.** Two clusters of one build differ by 70%.
- **That the delay of an idle machine predicts its delay under load.** The set of excluded nodes kept changing through each cluster's life.
