# Reading ahead of walks and small reads

A mount waited three round trips per cold directory (its listing, the inodes of its subdirectories, their leases) and one per
cold file. The design is in [client.md](../docs/design/client.md#prefetching).

## Each change's gain

Elapsed time divided by a round trip of 20 ms, on a new mount of a local cluster, with dev builds on a loaded machine. The
counts include CPU time and connection setup. One run each; two runs of one build differed by up to 20%. The trees have 10 files
per directory and a median size of 4 KiB. The build checks 100 units with 4 jobs, each with 30 of 300 headers in 20 include paths.

| Build | `diff -r`, 200 files | `diff -r`, 3,000 files | `du`, 3,000 files | Build | The build on a local disk |
|---|---|---|---|---|---|
| 0.1.0 | 283 | 3,745 | 888 | 279 | 44 |
| Before these changes | 316 | 3,843 | 925 | 287 | 41 |
| Walks (all of the gain of `du`), and small files after 3 misses in a directory | 71 | 485 | 74 | 158 | 25 |
| Sibling lookups start a walk, misses count per mount, twice the credit; small files are packed from here on | 66 | 441 | 46 | 93 | 42 |
| The same without packs | 68 | 426 | 60 | 97 | 41 |
| A span counts only the reads of its own pieces | 75 | 456 | 53 | 111 | 40 |
| Files of the directories that a walk enters next; private trees stay in one shard from here on | 51 | 197 | 46 | 113 | 44 |

Per file, on mounts that are in use, right after another mount has written the 200 files:

| | Before | First step | Now, three trees |
|---|---|---|---|
| `diff -r` | 1.44 | 0.32, 0.34 | 0.28, 0.26, 0.30 |
| `find -size` | 0.34 | 0.10, 0.10 | 0.10, 0.10, 0.12 |

A simulated walk of 341 directories in 5 levels took 46 round trips and 85 grant entries at first. Requesting the leases together with
the listings, not after them, and doubling the first window gave 28 to 31 and 45 to 55. With the tree in one shard it takes 17 and 6.

## What remains

| Loopback, ms, two alternating runs on the loaded machine | 0.1.0 (release build) | Now (dev build) | Limit |
|---|---|---|---|
| Cold `du`, 3,000 files | 690, 564 | 141, 149 | 57, 61: the warm `du`, which is FUSE requests only |
| `diff -r`, 3,000 files | 2,254, 2,256 | 785, 776 | |
| Build | 871, 883 | 652, 817 | 432 to 596 on the local disk; 535, 632 warm |

So `du` gains 19 times at 20 ms, but 4 to 5 times on loopback, where even a warm walk would gain only 10 times.

A trace of the small tree on a new mount shows about 23 round trips for the first connections, sessions and two levels, and 3 to 4 for the
first connection to each storage node. The build waits once per include directory for its headers, and for the same connections.

## Options

- **One lease for a subtree**, not built. Every change would have to find the leases of its ancestors, which can be in other shards,
  and one busy directory would revoke the whole tree. Batched grants already share their log entries; the holder rows per directory remain.
- **The grant in the `ReadTree` request**, not built. Each level would wait for a log write. With separate requests the descent takes
  one round trip per level, and `unchanged_since` already validates a read that precedes its grant.
- **A threshold per directory** was the first version. It fits `tar` but not a compiler, which reads one or two headers in each of
  many directories: a trace of the build showed about three misses in each. The credit bounds the waste either way.
- **Prefetching the files of all unvisited directories**, not built. Tools sort names differently, so data that is far ahead would be evicted unread.

Wrong guess: packs would only help the prefetch. A trace showed extra misses at the ends of directories instead. The file that had
started the prefetch lay in a gap of the merged span, and its read counted against the span's unread bytes, which dropped the span early.
The fix is below the noise of the table above.
