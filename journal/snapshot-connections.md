# Snapshot connections

## Problem

A build in a new clone took 1.5 to 1.9 times as long as on ext4. The kernel's caches are cold for each clone, and each
read-only `open` costs two requests. Zero-message open applies to a whole connection and removes the durable `close`, so it
needs a connection that serves only snapshots.

## Measurements

The job edits ten files of a built Linux 6.1 (`tinyconfig`, without the sources of some unused drivers) and runs `make -j8` in
an overlay with a tmpfs upper directory. It uses 12 to 14 s of CPU. The cluster was local with a round trip of 1 ms. The binary
was a dev build and the machine was saturated, so wall times are rough. An idle mount uses 25 ms meanwhile.

| Job | FUSE requests | Fragment reads | Network | Mount CPU |
|---|---|---|---|---|
| The same snapshot again | 183 to 194 | 0 to 1 | up to 1 MB | 49 to 57 ms |
| Next snapshot, sharing only files | 8,233 | 25 | 6 MB | 719 ms |
| Next snapshot, updated view (3 runs) | 192 to 200 | 14 | 3 to 4 MB | 91 to 96 ms |
| Empty machine, no prefetch of files | 11,038 | 2,531 | 44 MB | 1,675 ms |
| Empty machine, prefetch by directory (4 runs) | 11,034 to 11,063 | 1,358 to 1,578 | 135 to 149 MB | 1,333 to 1,583 ms |
| Empty machine, by directory and extension, with half the credit per hit (6 runs) | 11,034 to 11,073 | 1,484 to 2,548 | 57 to 80 MB | 1,238 to 1,702 ms |

The worst three runs of the last row followed a restart of all nodes. They took 1.2 to 1.5 times as long as an overlay of tmpfs,
in alternation. The other three took 7.0 to 8.5 s, against 9.3 to 11.2 s with `read_ahead_size = "0B"`.

The first `git status` of 41,534 tracked files took 0.12 to 0.14 s in an updated view, and 0.13 to 0.14 s in an overlay of
tmpfs (3 runs each). With most names not cached yet, it took 1.3 s and 44,255 requests.

## Decisions

- **Own request loop.** fuser sends the inode number as the node id, but a changed file has one inode number and two contents.
  A zero attribute timeout and a GETATTR could correct the number, at a second request for each file. The own loop also needs
  neither thread suspension nor a repeated INIT at a restart.
- **Updating idle views.** Giving an unchanged subtree the same node id in two views makes the kernel move its dentry, which
  fails with `ESTALE` when a lock is contended. That was rejected unbuilt. Sharing only files left 7,356 LOOKUPs per job.
- **A directory per uid.** A random name would be readable in `/proc/PID/mountinfo`. Repeating the snapshot's ancestors would
  miss the permissions of the mountpoint's own. The cost is that users share pages but not dentries.
- **The pin of an open inode.** A new kind of image pin would cost two log entries per job in one shard. The existing pin costs
  none unless a purge is due or the job is long.
- **Trailers as `Extents` records.** Mounts of 0.2.0 read new images and could not decode a new record kind. A marker outside the
  directories' ranges was the first plan, but the `fsck` of 0.2.0 scans the whole content.
- **Ignoring FORGET.** overlayfs names its index entries by file handles, so a node id must outlive the kernel's inode.

## Wrong guesses

- A cache hit in the image reader was assumed to be cheap. `memmove` took 23% of the mount's CPU, with the unused future of a
  miss inside each lookup's. Loads are now created only on a miss.
- The prefetch of ordinary files was assumed to fit. It fetched the sources next to each object file.
