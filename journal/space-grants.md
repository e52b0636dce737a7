# Space grants and full disks

## Problem

Seven storage nodes on 200 MiB of tmpfs each, default settings, two mounts:

| | Version 1 (release build) | Now (development build, loaded machine) |
|---|---|---|
| `cp` of 8 MiB over one file | `close` fails at the 72nd copy, with `df` at 64% | 400 copies in 36 s, `df` at 23% |
| Eight writers that ignore `close` | 58 empty files without an error, `df` at 76%, no warning | 1,617 files, none short; `df` at 100%, a warning |
| `fallocate` of 10 GiB | Succeeds | `ENOSPC` |

The price on such small disks is speed: those copies ran at 89 MiB/s, against 220 before they failed. The window was about 1 MiB,
so writes were not pipelined, and the builds differ too. The write reserve also takes 1/16 of a disk below 1 TiB.

## Options for the grant

Only the last was built.

| Option | Why not |
|---|---|
| Each storage node grants to each mount | 800,000 grants, and a stripe's nodes are not known when `write` returns |
| The controller grants | Writes stop while it has no leader |
| Shards divide the free space | Their figure is a heartbeat old, and idle grants must be recalled before `ENOSPC` is exact |
| Stop buffering when the map says "nearly full" | No bound on what mounts write before they learn it |
| A fixed reserve, and a synchronous write without a grant | Chosen. A grant need only be safe, because the storage node decides `ENOSPC` |

Equal shares of the reserve would need a record of each share and a way to shrink it. Shares of 1 / (12 rank) need neither, at a
twelfth of the size. Ranks per shard would divide the window by the shard count as well: 1.4 MiB for the 2,000th mount with 256 shards.
So the window takes its rank from one shard.

A synchronous write stores its stripe before it enters the file's queue. In the queue, its failure would also drop the acknowledged
batches behind it.

## Early collection

A shorter retention alone breaks a reader that has not pinned its unlinked file yet, and earlier pins cost a log entry for ordinary opens.
So the shard asks for pins only when it must. A threshold such as 75% used would keep a large cluster in that mode for good,
with petabytes free. The trigger is the trend instead: space that halves within the retention.

## Reclaiming before narrowing a stripe

The full-storage test stored too little in 5 of 24 runs on a loaded machine. While some nodes were full of garbage, writes left them out, and stripes with k = 1 or 2
filled the others. That overhead is permanent, while the garbage is gone in seconds. The fragments of refused stripes also stayed until their session was idle.

A write whose k the full nodes would halve now asks them to reclaim first, and the mount fences its refused stripes at once. With the first version of this change 0 of 24 runs failed;
the two parts were not measured separately. Never narrowing would refuse writes that fit, so the wait ends after 5 s or when no garbage is left, and narrow stripes are then allowed for 30 s.
The image writer at first took the new refusal for a final `ENOSPC`.

## Metadata disks

Three things ended a node: a Raft log of up to 2 GiB on any disk, a check of the free space once per second while 60 KB attributes
arrive at the speed of the network, and a store that did not survive `ENOSPC`. The store needs about its own size to compact, so a small disk
holds less than half its size.

Following the fullest disk lets one stray file on one node stop the cluster. Following the majority lets a smaller node fall behind for
good. Each node therefore reports two figures, with and without other programs' files.

## Bursts of deletions

Once unlinks arrived in batches, removing 8,400 inline files wedged a metadata node on 24 MiB in 4 of 8 runs. It held 9 MiB of
tables. Within one checkpoint interval its log grew from 0.8 to 10 MiB, and the checkpoint added 4 MiB. The rest of the checkpoint
did not fit, so the log stayed, so no compaction fitted.

| Option | Result |
|---|---|
| Pause the log writer | Not built. Entries collect in memory and arrive in one batch, and removing a segment needs a write |
| A budget for deletions in the space rounds | Not built. It does not bound a follower that catches up |
| A window of accepted entries, and store writes that wait for the compaction | Chosen. 10 of 10 runs, with a log of at most 3.3 MiB and at least 2 MiB free. The two were not measured separately |

## Wrong guesses

- Probing the storage nodes at mount time kept a session open on every mount, also on those that never write. The first write probes now.
- Reserves as shares of the disk's capacity: on a 252 GB disk that other files had filled to 15 GB, they would have refused every write.
  They are shares of the node's own data plus the free space now.
