# One shard that all mounts need at the same instant

## Problem

A metadata node serves about 40,000 requests per second, so each request that 2,000 mounts send to one shard costs 50 ms. At [full size](full-size.md) the clone took
0.4 to 0.8 s, and 2.2 to 3.3 s on new mounts. Four new directories got 845 creates in their first second. 2,000 writers of one file took 17 s, a listing of 5,000 entries by all mounts 11 s, and
a lock with 2,000 waiters 170 ms per handover.

## Method

A trace of each request of 64 real mounts showed what they send. The times are from the simulator, with the kernel model, 8 metadata nodes and a round trip of 2 ms. For N mounts, a node
handles 20 N packets and 200 N kB per second. The simulator charges no CPU time. Each cell has the median mount's seconds for three seeds, and the requests per mount to all nodes.
"Without" lacks only that change. **None of this has been measured on many machines.**

## Changes

| Change | Load | Without | With | Requests |
|---|---|---|---|---|
| A split keeps the `Attributes` leases | 1,000 mounts create 8 files each in 4 new directories | 2.06, 2.32, 2.33 | 1.90, 1.91, 1.87 | 57 to 51 |
| | 2 files each in one | 1.22, 1.35, 1.40 | 0.93, 1.00, 1.04 | 24 to 18 |
| Only 8 of a burst lease an empty directory | The 4 directories | 1.92, 1.91, 1.87 | 1.90, 1.91, 1.87 | 53 to 51 |
| | The one | 1.05, 1.05, 1.04 | 0.93, 1.00, 1.04 | 21 to 18 |
| The times of a busy directory cost 32 walks | The 4 directories | 1.96, 1.95, 1.90 | 1.90, 1.91, 1.87 | 53 to 51 |
| A read waits for the resumed term | 1,000 idle mounts `stat` one file | 0.95, 0.96, 1.01 | 0.33, 0.33, 0.34 | 8.2 to 4.2 |
| A long directory is listed at the third miss, and not after a revocation | 500 mounts create a file among 3,000 | 0.79, 1.40, 0.76 | 0.78, 0.91, 0.76 | 17 to 16 |
| A refused listing asks for no further lease, and all partitions at once | The same, and then list it | 1.81, 1.89, 1.76 | 1.16, 1.25, 1.16 | 54 to 36 |
| A node sends at most 16 MiB/s in full pages of staged extents | 2,000 mounts write 47,001 bytes each to one file | 5.08, 8.32, 6.39 | 2.17, 2.40, 2.60 | 38 to 28 |
| A file that has changed is leased after 8 unchanged polls, not 1 | 100 mounts hold a lock for 1.4 s each; all turns | 161, 160, 162 | 149, 149, 150 | Revocations: 22 to 1.7 |

Together, the 4 directories take 1.9 s instead of 2.4 s, the one 1.0 s instead of 1.4 s, and the listing 1.2 s instead of 2.0 to 3.0 s. Appends by 2,000 mounts take 0.8 s,
so the writers of one file take 2.7 to 3.2 times as long.

Two changes concern the reports of slow operations, and their gain is not measured. On new mounts at full size, the reports sent 21 requests per job for the names on their paths, which
the mount now takes from its cache. And each waiter for a lock fetched a list of up to 1,024 other waiters, which now ends at 32.

Three of the rules apply only to a shard's later sessions, which already [renew less often](idle-sessions.md). For a single client they would cost up to two round trips per directory, or a commit instead of a read.

## Locks

With 100, 600 and 1,000 simulated waiters a handover took 25, 24 and 27 ms, before these changes. So the queue itself does not slow down. But a real handover has about ten requests in series: the offer's
answer, the grant's commit, four reads of the inode, the lease of the mapped pages, the commit, the revocation of the last holder's lease, and the return. At full size that node had lost a quarter of its CPU time to its host,
and each waiter sent it two polls of the open file per second. Whenever a turn lasted half a second, all waiters also leased the file, and the next commit revoked those leases.

## Not built

| Option | Reason |
|---|---|
| Split an empty directory at the burst of lease requests | A split is permanent, and each `stat` of a directory that stays empty would ask all shards |
| Wait longer for a slow node's renewal before searching for the leader | Built, and removed: it changed no count. The searches come from the suspicion of a silent connection |
| A lookup waits for the listing that its miss starts | It saves 4 of about 38 requests of a new mount's clone, but a listing took twice as long as a lookup at full size |
| Fetch fewer extents when a file is opened with `O_RDWR` | They keep its pages readable after another mount's truncation |
| Stage nothing in a file with holes | It misses a file that is overwritten |
| No polls for a file whose lock is awaited | Another thread can `splice` from it |
| Wake the changes that wait for revocations less often | They examined 2 to 10 revocations each with 2,000 mounts, so that cost is not quadratic |

## What stands in the way

| Cost | Measurement |
|---|---|
| A new mount sends three or four requests per directory on its path, and a term and a poll per shard | About 30 for a clone, to three shards |
| A new directory still costs each mount a lease, a read and a redirected request in its home shard | 3 per directory |
| A listing of an unchanged directory carries all its inodes, for `ls -l` | 500 mounts list 3,000 entries in 2.5 to 2.6 s. It grows with mounts times entries |

## Wrong guesses

- **That the writers of one file were slow because of their data leases.** Those came only after the delay. Each `open` had fetched up to 1 MiB of the others' staged writes.
- **That a long directory should be listed later by every client.** One miss is meant to make an include directory local, and two tests say so.
