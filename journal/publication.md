# Publishing into busy directories

## Problem

A file that is written under a random name and renamed into a split directory took three lookups, three mutations and 5.9 log
entries, against one, two and 2.5 for a plain create. From a sibling directory, its rename waited for three serial commits, under the
kernel's lock for all moves of its mount. The target was 75% of the rate of plain creates, and it is missed.

## Changes

| Change | Gain by itself, per file |
|---|---|
| A command that no client waits for is held for up to 50 ms, until the next one that a client does. These are usage, summaries and the last entry of a rename or unlink | A create takes 35.8 packets instead of 37.5. That includes the next row |
| A partition's lease is requested after 8 misses | `AcquireLeases` was 0.32 requests, and is below the 0.3 that the run printed |
| A rename within a directory leaves both changes of the name count to the file's shard | `PushUsage` fell from 0.68 requests to under 0.3, and the entries from 5.88 to 5.19 |
| A move into a split directory dates its file and its source in its first entry | Two serial commits instead of three. With the first row, 2,603 per second instead of 2,305 |
| A directory splits early at about 18 writers instead of 44, and `O_TMPFILE` creates count | Not measured here; see [below](#from-the-unlanded-tree) |

A held command keeps its own log index, and only shares the batch. The unlanded tree merged it into the next entry, which forbids
using the index as a version. A read that meets the locked name ends the wait, and so does any change in that shard.

A move that its target refuses has already changed those two times. So only plain renames into another shard than the
directory's own take that path. Their target is certainly split, and so not in a snapshot, and the kernel has checked the rest.

## Measured

100 mounts, 15 metadata nodes and 24 storage nodes on an idle VM with 32 cores, and files of 16 KiB in 4 directories. Three alternating
runs of 4 s, before and after all changes.

| At 2,000 per second | CPU ms before | After | Packets before | After |
|---|---|---|---|---|
| Create | 7.07, 6.61, 6.39 | 6.37, 6.10, 6.43 | 37.2, 37.5, 37.9 | 35.7, 36.2, 35.8 |
| Rename from `NAME.tmp` | 9.45, 8.45, 8.22 | 8.12, 8.07, 8.52 | 48.4, 45.7, 48.9 | 47.1, 48.0, 45.3 |
| From a random name | 10.12, 9.47, 9.46 | 9.10, 8.71, 9.01 | 55.7, 56.2, 62.4 | 52.5, 54.1, 47.7 |
| From a sibling directory | 10.05, 10.02, 10.12 | 9.84, 9.50, 9.81 | 55.6, 60.5, 63.5 | 57.2, 58.0, 53.4 |

| Closed loop, per second | Before | After | Share of creates |
|---|---|---|---|
| Create | 5,847, 6,605, 7,042 | 6,792, 7,476, 7,017 | |
| From a random name | 3,372, 3,386, 3,720 | 3,660, 3,948, 3,702 | 51% before, 53% after |
| From a sibling directory | 2,305, 2,494, 2,065 | 2,518, 2,766, 2,603 | 35% before, 37% after |

Release 0.4.0 and `b610398e`, which has these changes but not those of the commit path and the mount, alternated in three runs of 3 s.

| | 0.4.0 | `b610398e` |
|---|---|---|
| Random name at 2,000 per second: CPU ms | 10.34, 9.52, 9.76 | 9.21, 9.00, 9.22 |
| Packets | 57.1, 60.6, 63.9 | 54.9, 56.0, 54.9 |
| Closed loop: creates per second | 5,705, 7,094, 7,015 | 6,647, 7,322, 6,079 |
| Renames from `NAME.tmp` | 4,053, 4,295, 4,281 | 4,189, 4,317, 3,447 |
| From a random name | 3,409, 3,947, 3,856 | 3,444, 4,088, 3,246 |
| Unlinks by 64 threads on 4 mounts in 4 directories | 5,699, 5,620, 5,839 | 6,145, 5,682, 5,609 |
| MooseFS 3 beside those | 16,731, 16,620, 17,503 | 17,510, 16,905, 16,301 |

So the closed loops differ by less than their noise in those runs. **Unlinks stay at a third of MooseFS's rate.** The kernel allows each mount one
per directory, so 17,000 per second leaves 0.94 ms for a lookup and a durable commit, which take 2.8 ms. MooseFS syncs nothing. Only an answer
before the commit would fit, as the [removal leases](removal-leases.md) gave.

**The bound.** At saturation the cost follows the requests. A create has three from its client, and a publication six and one between
shards. With equal costs per request, that allows 43%. Only the bytes of the file, which both pay, lift it.

## Not built

A later design, [reserved renames](rename-reservations.md), combines the logged lease with the last option.

| Option | Reason |
|---|---|
| Choose the partition by a longer stem, as for `NAME.XXXXXX` | Mounts of 0.4.0 stay connected and compute the hash themselves, for routing, leases and listings. A new hash needs a release that refuses them. It would not help `tmpXXXXXX` |
| A rename without a workflow within one shard | It is one log entry already. All execution is 13% of a metadata node's samples, and no function of the shard has 0.5% |
| A short lease of the new name in the commit's reply | It saves one of six requests. Unlike a [file lease](file-leases.md) it has to delay a change and not only its reply, since a third mount could close a file under the new name. Splits, expiry and each new leader would have to wait too |
| A logged lease of the new name in the create's entry | Each plain create would pay for a term, a poll and a release in that shard |
| Answer the lookup of the temporary or the final name without a request | Only `/proc` tells that a change follows (I11); it was [built and removed](shared-directories.md#removed-again) |
| Set the target while the source's lock is being committed | If the lock is lost, one link has two names. A provisional target needs one more entry |
| The client sends the rename to the target's shard | The source's shard cannot learn where the name went if that client dies |

## Wrong guesses

- **That the background entries cost as much as the others.** With 16 mounts at 400 files per second they were 1.2 of a create's 3.2 entries, so
  a third of the Raft messages seemed avoidable. With 100 mounts they are 0.5 of 2.5, and many had shared a request to their node already.

## From the unlanded tree

These figures are from [that tree](unlanded-work.md), which had the same thresholds, and were not repeated.

| Change | Gain there |
|---|---|
| `O_TMPFILE` creates count towards a split | 1,000 jobs through `workspace run` took 7.6 s instead of 13.4 s |
| A partition's lease is requested after 8 misses | A job touches each partition about twice. Even a refused request had started a term, with two entries and a poll. Lease requests per job fell from 37 to 16 or 19, together with other changes |
| A directory splits early at about 18 writers | With 32 mounts, 27,000 files no longer have their inode in another shard. An unlink took 6.1 packets instead of 9.3 |

With all its changes, a job on 1,000 mounts took 144 entries instead of 269, and published in 2.1 s instead of 2.8 s. **Its rate of renames
did not rise:** 14,200 per second against 14,700, with the metadata machines 79% busy.
