# Certificate scopes

Any client could read and delete everything. Inode numbers and stripe ids are predictable, so hiding names is not enough.

## Is a file in the subtree?

| Option | Result |
|---|---|
| Follow `Inode::parent` | Right for directories. For a file it is the directory of its creation, so a secret that was moved out would stay readable, and a file that was moved in would not be. |
| The client sends a name, which the shard looks up | Fails for open files that are unlinked or that others rename |
| Log a grant when a listing discloses a file | A log entry per listing, for readers too |
| Capabilities alone | Built first. No state and no expiry, but a client kept a file that it had once listed after the file had left the subtree. An expiry does not help, because open files need a renewal. |
| The name counts of the usage accounting alone | Empty for unlinked files and during the backfill, so they would have to admit every such file of any tenant |
| Capabilities and name counts | Chosen. The counts lag by up to 0.5 s across shards, so the first access of a file that was just moved in can wait that long. |

Keys per node process would need no storage, but a restart would invalidate the capabilities of open files.

## Packs

A capability per stripe discloses the other files of a pack, and so does one per block: a block, its checksum row and
its parity all depend on neighbors. Packs per tenant fail at the first rename. So a node returns exact ranges, and a
metadata node decodes them, since it has the client's data path already.

## Cost

git's source, 4,333 files, on one machine at a load of 70 to 100 on 32 cores, three alternating runs, before the
check of name counts. Only the request counts are meaningful at that load.

| | Unrestricted | Subtree | Subtree and root squash |
|---|---|---|---|
| `tar x`, `Mutate` requests | 8,697 to 8,700 | 8,694 to 8,699 | 8,696 to 8,699 |
| `tar x`, seconds | 36, 57, 41 | 39, 35, 49 | 40, 49, 44 |
| Cold `grep -r`, storage requests | 714 to 838 | 3,033 to 3,095 | 3,072 to 3,126 |
| Cold `grep -r`, seconds | 0.74, 1.09, 1.67 | 1.32, 1.30, 1.16 | 1.16, 1.38, 0.93 |

A range request carries one capability, so neighboring files no longer share a request. Batching them is untried.

## Not done

A client builds the image of a snapshot or import and could name any stripe in it. Restricted clients are refused until
the shards validate images, and can only [clone existing snapshots](snapshot-series.md). The simulator's general workloads cannot run with capabilities, because their mounts
share inode numbers without a lookup; one scenario covers restarts, relays and degraded reads instead.

## Rotation

Cross-signing the new authority would save one of three distributions, but the released authority has a path length
of 0. A renewal with a new id would end every session, and so the locks of running jobs.

## Reasons for smaller rules

- A request for an absent inode is refused, because the inode can be created before the handler runs.
- Checks cached parents for 1 s, in which a client read files that were created after their directory had left its
  subtree. Without the cache each request would ask the shards of all ancestors, and a delay of each move would cost
  tenants 1 s per `mv`. So a move invalidates the caches, but only if a check has just read that directory.
- A squashed root's lookups are not refused. The kernel answers cached ones itself, and an error makes it drop the
  dentry, which can be another user's working directory. The ancestors are checked at the open or change instead.
