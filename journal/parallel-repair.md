# Repair and fsck for all shards in parallel

**Problem.** One thread computed a repair, at 17 us per file: 19 hours for 4 billion files, during which no mount is served. The goal was 2 hours on 20 metadata nodes.
The first measurement showed a second cost. Each replica spent 40 to 60 us per file, because the repair reset the usage account of every inode and the shards then counted them again.

## Options

| Option | Result |
|---|---|
| Compute on the metadata nodes, which exchange sorted batches | Not built. It needs requests for the exchange, scratch space on disks that can be full, and recovery of partial results after a failover. One machine with 32 cores meets the goal |
| One thread per shard in the command, with maps that have one part per shard | Chosen. It needs no new request, and keeps the pages that a majority confirms (I10) and the atomic commit. By itself, it cut the main thread from 18.5 s to 0.15 s per million files, but the time only from 31.5 s to 29 s |
| Keep the accounts of files, and queue a usage change for each directory | Not built. The shards keep that queue in memory |
| Compute all accounts in the repair, and write those that differ | Chosen. It cut each replica from 39 s to 11 s per million files, and the time from 27 s to 8 s |
| Spawned tasks for the walk of `fsck` | Not built. Its futures borrow their state and are not `Send`, so a scoped thread pool blocks on them instead |

**Wrong guess.** The single thread looked like the whole problem. With it removed, the recount on the nodes still took nearly all the time.

## Measurements

Release builds on one machine of 32 cores with a load average of 23 to 91, so compare CPU times. Three metadata nodes, each with a replica of all 20 shards. `bench namespace load` created
250 files without stripes per directory. Each repair followed a restore, once the nodes were idle. The versions alternated, three runs each. Slopes are between the medians.

| | | 100,000 files, s | 1,000,000 files, s | us per file |
|---|---|---|---|---|
| `repair`, before | Time | 4.3, 4.9, 4.6 | 27.9, 27.4, 27.0 | |
| | CPU of the command, all serial | 1.6, 1.5, 1.8 | 16.5, 17.0, 16.8 | 17.0 |
| | CPU per node | 2.5, 2.9, 2.9 | 38.6, 41.0, 35.5 | 39.7 |
| `repair`, after | Time | 5.6, 3.2, 3.5 | 8.1, 9.9, 5.9 | |
| | CPU of the command | 2.5, 1.8, 1.7 | 14.3, 17.8, 19.7 | 17.8 |
| | Its main thread | 0.05, 0.04, 0.04 | 0.10, 0.13, 0.13 | 0.1 |
| | CPU per node | 1.8, 1.7, 1.9 | 10.7, 12.5, 11.2 | 10.4 |
| `fsck`, before | Time | 0.9, 1.3, 0.8 | 5.3, 6.8, 6.8 | |
| | CPU of the command, all serial | 0.5, 0.5, 0.6 | 4.8, 6.0, 5.0 | 5.0 |
| | CPU per node | 0.5, 0.6, 0.7 | 4.9, 5.5, 5.0 | 4.9 |
| `fsck`, after | Time | 1.8, 1.0, 0.6 | 4.2, 3.6, 2.4 | |
| | CPU of the command | 1.3, 1.7, 1.1 | 5.6, 7.3, 8.5 | 6.6 |
| | Its main thread | 0.02, 0.02, 0.04 | 0.10, 0.12, 0.14 | 0.1 |
| | CPU per node | 0.6, 0.6, 0.5 | 4.1, 5.2, 5.6 | 5.1 |

After a repair of either version, each node used 11 to 16 s more per million files while it already served. The new timeline copies each shard to its followers, and their stores compact.
Peak memory rose from about 100 MiB to 430 to 530 MiB, of which 430 MiB are present at the small size. No buffer was full at these sizes. A pass fills up to four maps, each of which can buffer 384 MiB.

## Extrapolation

4 billion files in 40 equal shards on 20 nodes, and a command with 32 cores, which so needs two rounds. The steps are added although they overlap.

| | Command | Each shard | Serial | Sum | Before |
|---|---|---|---|---|---|
| `repair` | 59 min | 17 min | 7 min | **1.4 h** | 20 h |
| `fsck`, namespace | 22 min | 26 min | 7 min | **0.9 h** | 6 h |

It counts only CPU time. It omits the merge passes of larger sorts, the reads of about 0.9 TB through one network link, and a scratch disk that reads its copy about six times.

## Comparison with the previous versions

Both repairs ran on the shards of the simulator's rollback tests and of 60 random histories, and on variants with deleted keys and misplaced entries. In all 5,360 cases, with 166,656 findings,
they reported the same findings in the same order and left the same keys, except for the accounting. A test compares that with a recount by the shards.
Both versions of `fsck` printed the same 423 errors of seven kinds for a cluster into which a patched repair had written damage.

A metadata node was killed during six repairs and six runs of `fsck`. One repair failed with `Connection refused`, and its repetition succeeded. All other runs gave the right result.

## The rest of `fsck`

One thread still scheduled every directory and read every stripe. Each thread now queues the subdirectories of its page on a work-stealing pool, which keeps the walk depth-first without a central queue. The stripes
of all shards are read concurrently. Six storage nodes and 20 shards, at a load average of over 100, three alternating runs:

| | | Time, s | CPU, s | Main thread, s |
|---|---|---|---|---|
| 20,201 empty directories | Before | 3.8, 4.2, 4.5 | 3.1, 2.9, 3.1 | 0.24, 0.23, 0.23 |
| | After | 2.5, 3.0, 2.4 | 2.6, 2.2, 2.1 | 0.03, 0.02, 0.02 |
| 18,339 stripes of 1 KiB | Before | 4.1, 5.2, 4.9 | 1.8, 1.9, 1.8 | 0.79, 0.85, 0.79 |
| | After | 4.8, 4.5, 5.2 | 1.7, 1.5, 1.9 | 0.02, 0.02, 0.02 |

The main thread of an empty cluster takes 0.02 s too, so no serial cost per directory or stripe is left to measure. 400 million directories add 23 minutes of CPU time on 32 cores.
The stripes take as long as before here, because a small cluster still has 32 in flight.

No check of the data can meet 2 hours. One machine reads 4 PB in 4 days at 100 Gbit/s, and `--quick` needs a seek per fragment: two days for a billion stripes on 400 hard disks.
The scrub already verifies all fragments on all nodes, so `--metadata-only` skips them.

## Left

- Images, orphans, findings and the application of staged changes are serial. So are the entries of one directory, and the repair of one shard.
- No timed run had clones or damage.
