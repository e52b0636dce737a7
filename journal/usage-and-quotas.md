# Usage, quotas and shared extents

A file's inode stays in the shard where it was created, and its names can be in any shard. It recorded only its first directory, so nothing knew which trees a commit makes larger.

## What counts where

| Option | Result |
|---|---|
| Walk the tree at each query | `find` over Linux's source takes 4.2 s on a mount, and a quota needs the total at each write |
| Update all ancestors in the commit | Not built: a cross-shard transaction per create, and the root's shard in each |
| Count an inode once, at its first name | Not built: it needs all names anyway for when that one is removed, and the total depends on history, so `fsck` cannot recompute it |
| **Count each name, and send deltas in the background** | One hook where entries change, and none in the rename workflows. The same hook counts format 1 |

Names of directories arrive late and could form a cycle, so a directory counts in the parent that its inode records.

A total minus the visible children reveals a directory that the caller cannot list. Walking every directory that is not world-readable would walk whole trees under umask 077, so accounts sum a hash of the permissions.

## Quotas

Comparing with the delayed usage alone overshoots by rate times delay, which is 500 MB at 1 GB/s. Credits avoid that. Three versions were wrong:

- Unspent credit was kept across renewals. Four waiting writers each kept a part of the last block, and the simulator filled 999 of 1,000 blocks.
- The client reported the credit that it returned. But the mount drops and repeats a write that has to wait, so replies are lost routinely, and their credit stayed outstanding. Writing 99 MiB into a quota of 100 MiB that was just emptied took 5.1 s. Reporting what was spent made it 0.6 to 0.7 s.
- The first write of an open file needed the shards of all its ancestors, and failed in a partition that it had survived before. Proceeding after 1 s, or 5 s for a create, skipped the quota. Now only an ancestor that the mount has read before may be unavailable.

### False refusals

A mount waited for the usage to fall only after its own removals, so a clone failed right after another mount had made room.

| Option | Result |
|---|---|
| Always wait 3 s before a refusal | Not built: copying 1,000 files into a full quota would take 50 minutes |
| Wait only before the first refusal | Not built: wrong in the usual case of a refusal, a cleanup elsewhere and a retry |
| **Ask all shards whether a decrease is on its way** | The wait remains only while some shard has one. The leader shares a poll among callers and sends at most 2,000 requests per second |

A shard that has just delivered a decrease must not count as idle, since the receiver can have answered before the delivery.

An overwrite was charged as if all holes of the file were in its range. That bound is still tried first, because the exact number can cost a commit and a request.

## Snapshots

Snapshots counted in full under `/.snapshots` and nowhere else. A user with 40 MiB filled a cluster, and seven snapshots of an unchanged 30 MiB exceeded a root quota of 200 MiB.

| Option | Result |
|---|---|
| Count each in full at its source | Not built: 24 hourly snapshots of an idle tree would need 25 times its size |
| Compare each with the next one | Not built: misses the newest one, and so a loop that removes each source |
| Scan all holds periodically | Not built: the cost grows with the data, even without a change |
| **Sum the snapshots' holds per stripe, and compare with its reference count** | One more read when the count of a shared stripe changes. Charges start in the background, so the same code counts the snapshots of 0.2.0 and recounts after a repair |

Three things keep a count above the holds of existing snapshots, or fail to:

- A removed file keeps its references for `garbage_retention`, so a loop of write, snapshot and remove would be free for 60 s. Hence the second total, of all held stripes, which only refuses snapshots. It leaves out packs, or 1,000 small files could count as 4 GiB.
- A clone refers to the stripes of other shards without counting them. So an image with a second pin retains nothing.
- A snapshot's own materialized files count in their shard. The first version missed that, and its test passed on the default seed and failed on 13 of the next 22. The second missed the files that were materialized before the upgrade, which the simulator found.

A clone or import still keeps its whole image while one of its files remains, and only that file is charged.

## Shared extents

A count per foreign stripe in the target's shard would return space exactly, but each clone would have to keep such counts too. An image per copy costs four mutations and a message to every shard.
Holds that last until the file is emptied cost one mutation. Neither alternative was built, and the threshold of 256 KiB is an estimate.

## Measurements

Release builds without LTO, 3 metadata and 6 storage nodes on one machine with 32 cores, which other work kept busy.

CPU time of the metadata nodes per create of 512 bytes, at 2,000 per second in 4 shared directories. Both builds ran at the same time, at a load of 89 to 129.

| | Without accounting | With it | Mean change |
|---|---|---|---|
| `create`, us | 729, 485, 484, 495 | 744, 475, 505, 476 | +0.3% |
| `create-rename`, us | 586, 674, 554, 564 | 617, 669, 614, 592 | +4.8% |
| `tar x` of git, s in total | 32.8, 32.4, 25.7, 26.5 | 34.0, 31.6, 27.2, 27.5 | +2.5% |

| At a load of 25 to 50 | Time |
|---|---|
| `tree usage` of Linux's source, 83,754 inodes | 14 to 35 ms |
| `tree usage` of one directory with 79,600 files, one request at a time per partition | 109 to 157 ms |
| The same in about 32 hash ranges | 86 to 130 ms |
| `cp -a` of 200 MiB, copied / shared | 369, 471, 1,545 / 21, 38, 39 ms |
| `cp -a` of 103 files of 300 KiB, three alternating runs | 1.7, 2.1, 0.8 / 2.0, 1.3, 0.6 s |
| `cp -a` of 1,024 files of 16 KiB, which are still copied | 9.0, 9.4, 4.6 / 9.9, 7.7, 4.2 s |
