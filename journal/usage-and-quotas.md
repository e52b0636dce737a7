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
- The first write of an open file needed the shards of all its ancestors, and failed in a partition that it had survived before. It now proceeds after 1 s.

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
