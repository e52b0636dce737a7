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
