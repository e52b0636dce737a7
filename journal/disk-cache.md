# The disk cache

After a remount, or once the page cache is full, a mount fetched every source file again.

## Gain

The build of [prefetch.md](prefetch.md) at a round trip of 20 ms, one run: 74 round trips when cold, 56 after a remount with the cache, 26 warm
and 22 on a local disk. The rest after a remount is metadata: connections, sessions, listings and leases. Storage requests fall to 0.
Prefetching already hides most of the latency, so the cache mainly saves bandwidth and load on the storage nodes.

It is off by default because it needs a local disk with space, and leaves the users' data on it.

## Options

None of the alternatives was built or measured.

| Layout | Verdict |
|---|---|
| A file per stripe, with holes | An inode and an `open` per stripe, a scan of all of them to enforce the size, and no record of which blocks are valid |
| The key-value store of the metadata nodes | Compaction rewrites each block several times, and damage fails the whole store |
| The segment log of the storage nodes | Its recovery and its failure handling protect data that a cache can drop |
| Append-only segments with a list of runs beside each: chosen | Sequential writes, eviction by `unlink`, and a start that reads 24 bytes per run |

Eviction is by age of the write. Copying blocks that are in use to the newest segment would save one fetch per turnover of the cache.

The checksum covers the stripe's identity and the block number, so the lists of runs need no checksum and no write needs an order. The
stored CRC rows were not reused: a decoded or written block has none at hand, and 32 bits are few for a wrong pointer into old data.

## What was wrong at first

- Only stripes were cached. Files that a mount wrote, or read within 0.5 s of their close, were still staged and had no stripe, so the
  next mount fetched them from their pack. They are now cached under their inode and version.
- The configuration parser lowered the case of every string, which would have changed the cache's path.
- Two interactions were avoided by design. Packed files share blocks, so a run that replaced the runs it overlaps would drop its neighbors; only
  the gaps are written. And a cached file starts no prefetch, or a second build would fetch siblings that the first never needed.
