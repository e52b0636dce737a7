# Images and clones

Copying Linux's source into a workspace took 465 s and removing it 147 s, against 6 s and 4 s on ext4. A commit per file cannot close that gap.

All times are from one machine of 32 cores with other builds running (load 10 to 45), a default local cluster and a release build without LTO.
The tree is Linux 6.1 with a `tinyconfig` build: 85,891 inodes.

## Choices that were reasoned, not measured

| Question | Chosen | Rejected |
|---|---|---|
| Where the tree is stored | In stripes | Hidden inodes in the source's shards: a log entry per 1,024 files, and all clones read those shards |
| A snapshot of a clone | Copies the records and holds the stripes itself | Pointing into the older image: a daily "clone, build, snapshot" would keep every generation |
| Which extents a shard counts | Those of its own stripes, in clones too | A flag per extent, in every inode and reply |
| What keeps an attachment | A falling count per log entry | One count that rises: a stale copy would be too low. A key per inode: half as many keys again |
| Hard links | The first name creates the inode with all its links | Materializing them at the clone: not constant time |

The price of one pin per clone is that any surviving file keeps the whole image.

## Clones

| | Time |
|---|---|
| `tree clone` of the snapshot | 10 to 41 ms; 42 to 86 ms at a round trip of 1 ms |
| 2,000 of them, by 32 processes on one mount | 2.1 s, and 306 to 358 on each of the 6 shards |
| `find -ls` in a fresh clone, and in that clone from a second mount | 3.9 s and 3.7 s |
| First `git status` in a clone of git's source, the second, and the first after `cp -a` on ext4 | 1.2 to 1.5 s, 0.1 s and 0.25 s |

## The whole job

`scripts/workspace-job TREE arch/x86/boot/bzImage MOUNT /tmp -j16 KBUILD_BUILD_TIMESTAMP=@0`, three alternating runs:

| Round trip | Stripefold | Of which `make` | ext4 | Of which `make` |
|---|---|---|---|---|
| Loopback | 10.4, 12.1, 8.9 s | 10.2, 11.7, 8.6 s | 14.6, 16.7, 23.2 s | 5.2, 4.8, 5.7 s |
| 1 ms | 14.0, 12.7, 14.1 s | 13.6, 12.3, 13.6 s | 16.7, 16.8, 16.9 s | 5.7, 4.8, 5.1 s |

The disk was shared, which slows `cp -a`. With its idle 6 s and 4 s, the margin at 1 ms would be about 1 s.

The guess was that materialization would be the cost. It was round trips: `make` checks a `Kconfig` in each of 1,400 directories, one after the other.
Lookups that hit did not move the prefetch window, so once it was full each directory took four requests. `make` with nothing to do in a fresh clone, on loopback
(2.5 to 3.9 s in a warm one):

| Prefetch after a lookup | Time | Directories read ahead, of about 5,100 | `Lookup` requests |
|---|---|---|---|
| None | 10.5 s | 1,463 | 1,296 |
| With descendants; the window grows by 3 per hit | 5.5 and 5.3 s | 3,512 and 7,719 | 131 and 23 |
| The same, by 1 per hit | 5.8 and 6.0 s | 4,997 and 5,106 | 144 and 17 |
| One level (chosen) | 5.9 and 6.1 s | 2,201 and 2,150 | 157 and 198 |

One run without that prefetch took only 5.0 s, so the counts are the better evidence. Reading ahead in a clone writes metadata, so the smallest count won.
What remains is one wait for a commit per directory with subdirectories: 314 of 1,495 calls. [Previews](previews.md) later removed those commits.

## Mistakes

- `fsck` lists every directory, which would have materialized every clone and snapshot. It now skips lazy directories and reads each image once.
- The simulator's `clones` workload failed 10 of 27 seeds while `tree remove` ignored hard links into lazy directories.

## Reasons for smaller rules

- A subdirectory's record summarizes its subtree, so a clone's permissions and quota are checked without a walk.
- A snapshot's image contains the source's ancestors, so the kernel's path walk enforces their modes and ACLs.
