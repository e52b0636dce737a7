# Staging and packs

## Problem

A `close` of a small file waited for its fragments (a round trip and a sync) and then for its commit. Each such file also
cost three fragment writes and three copies, so git's source took 2.11 times its size. Raising `inline_limit` alone removes
the wait, but keeps the bytes on every metadata replica forever, and logs them again with each change of their inode.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who packs | The client, and the leader after its death | Two mechanisms, and a client can only combine its own files: 2,000 mounts that each close a file per second would make packs of one file. Not built |
| | **The leader alone** | One mechanism that no mount's death affects. The leader sends each staged byte 1.5 more times, beside 2 or 4 times for replication |
| Where the bytes wait | In the inode record | Every `chmod`, rename, reply and retry result would carry them |
| | **In extent keys** | Clients already read such maps, so no message changed. A key that is deleted before the next checkpoint never reaches the store |
| How the leader finds them | A row per file | A scan of a database's whole extent map twice per second |
| | **A row per 1 MiB window** | |
| Stripe ids of packs | A client session in the metadata node | It would need renewals and pins, and a dead one delays early garbage collection |
| | **The index of a log entry, replaced after each round** | One short entry fences all failed attempts, without a watermark |
| A file changes while its pack is written | Skip the file | A page that is rewritten constantly would keep its neighbours staged forever |
| | **Switch each unchanged extent** | The rest of the pack is dead from the start, and compaction treats it like any other |

## Gain

Sequential round trips per item at 20 ms, with the same binary and `inline_limit` at 1 KiB (the old behaviour) or 64 KiB. Ranges of
three seeds, on a development build and a loaded machine, before operations were written back.

| Work | 1 KiB | 64 KiB |
|---|---|---|
| untar | 6.22 to 6.29 | 5.21 to 5.31 |
| `cp -a` | 5.78 to 6.00 | 4.99 to 5.02 |
| Write and rename, private directory | 6.46 to 6.56 | 5.38 to 5.39 |
| Append and `fsync` | 3.11 to 3.24 | 1.82 to 1.86 |
| Write and rename, 16 threads in a shared directory | 65.3 to 66.1 | 63.6 to 64.7 |
| Cold read of a tree | 0.35 to 0.37 | 0.33 to 0.37 |
| SQLite insert, with a rollback journal and with WAL (one run) | 13.5 and 3.2 | 11.2 and 1.9 |

The source of git 2.39.5 (4,333 files, 41.2 MB), extracted at 4+2 on 8 nodes with 6 shards. One run each; fragments are those stored.

| | 1 KiB | 64 KiB |
|---|---|---|
| Fragments per file | 1.91 | 0.26 |
| Stored / source | 2.11 | 1.50 |
| The same after deleting four of every five files | 2.05 | 1.61 |
| CPU seconds of metadata nodes, storage nodes and mounts | 21.0, 6.8, 6.9 | 21.7, 2.5, 5.3 |

The files above 64 KiB have fragments of their own. The machine's load made the extraction slow, and with it the packs short.

On loopback with 32 workers (two alternating runs, load average 65 on 32 cores), appends with `fsync` rose from 2,178 and 2,629 per second to
3,079 and 3,259. Creates in shared directories gained nothing: 761 and 844 against 738 and 739. Random I/O was within the noise.

## Mistakes

- Credits first depended only on the rate and on the progress of packing. But the groups of a node share one log of at most 2 GiB, which the
  full rate fills in seconds, so a follower that needs a snapshot could never have caught up. Credits now pause while one is behind.
  This comes from arithmetic; the stall was not reproduced.
- When writes still failed after most files of a full cluster were deleted, the guess was that the new pack did not fit the write reserve. The cause was
  the test's own write of 11 MB on nodes of 8 MiB. Compaction still halves its batch after `ENOSPC`, since a pack can exceed a small reserve.
- A write into a staged extent logs the rest of that extent again. One commit of 256 single bytes into 256 staged extents of 64 KiB had a write set
  of 16.8 MB, which the log refused, so the `close` failed. The simulator's files are too small for that. Such a commit now waits for the packs.

## No staging in contended directories

Creates wait for the log under the kernel's directory lock, and staged bytes lengthen its writes. A stripe delays only its own `close`.
The utilization of the log is no usable signal, since group commit keeps it busy on any farm. So the partition's rate of client switches decides.
Three alternating runs on an idle 32-core VM, with files of 16 KiB:

| | Always staged | Not in contended directories |
|---|---|---|
| 4 mounts, 64 threads: creates per s | 3,381, 3,305, 3,702 | 4,431, 4,621, 4,352 |
| 32 library clients, 5 replicas: thousand per s | 12.1, 11.6, 10.3 | 16.2, 17.7, 17.1 |
| Their metadata CPU time, us per create | 660, 692, 709 | 404, 371, 375 |

Such files get a stripe each, so they take three times their size, as in the first release.

## Reasons for smaller rules

- A shard with fewer than 3 replicas grants no credit, because staged data would not survive the loss of a node.
- Nearly full metadata disks grant none, because inodes and entries need that space.
- A mount can spend its remaining credit while the storage nodes are down or full. Those files are packed afterwards.
