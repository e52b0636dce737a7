# One admission for all materializations

A clone costs nothing until its files are stored, so any request that stores one can multiply a user's data by the number of clones.
Three fixes each gave one more kind of request an admission, and [the others still filled the disks](bugs/changes-in-clones-exhaust-the-reserve.md).

The rule is now in the one function that logs a materialization: each needs admission. That left three callers which could not take a refusal.

| Caller | Rejected | Chosen |
|---|---|---|
| A pin | Refusing it stops all purges of the shard, so no deletion would free space | The pin names the lazy inode. The purge of a directory waits for the pins in its runs, and the last unpin queues it again |
| A `stat` without a lease | Trying the share first lets reads take it from deletions | The leader answers from the image. A removed file has no version for its link count of 0, so clients rank that state above the linked one |
| The commit of an acknowledged write | An exemption keeps the hole, through the names of hard links | The writable `open` stores all that a commit needs, with a request of its own. overlayfs also fails that `open` |

Pins could be lazy always. They are so only on full disks, because a lazy pin keeps its whole directory's range and counts as a use of the whole clone.

Holes and longer names grow the store without any clone, and had no admission either. They use the same share.

**Cost.** Beyond the share, a lock or a writable `open` of an unstored file fails with `ENOSPC`, and so does a `stat` on a mount of 0.5.0.
The writable `open` of a clone's hard link always takes a round trip.
