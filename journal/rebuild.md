# Rebuild, sweep and inventory on the storage node

## Problem

A node holds up to 100 million fragments, so no per-fragment state may live in memory or in the
controller, and any step can be interrupted by a crash or a second failure.

## Decisions

**Unconfirmed fragments.** A flag per index entry would rewrite every entry once. A cursor over the
log positions needs no write per fragment, and it covers rebuilt fragments with no special case. It
needs the second index key, position to fragment, which compaction and scrub use as well.

**The slot is part of the key.** With (group, stripe id) alone, a node that receives slot t of a group
whose slot s it held before would take its old fragment for the new one.

**Inventory by listing, not by digest.** A digest per pair of slots would make the comparison at start
nearly free, but under load the digests always differ by the writes in flight, and the fallback is the
listing. So there is only the listing, which the rebuild needs anyway.

**Rate control.** A mean latency does not protect a p99: 25 writes of 1 MiB per second delay about 2% of
the syncs and hardly move the mean. The node therefore estimates its normal p99 with multiplicative
steps and adapts the rate to the share of requests above it. The floor counts restored bytes, so it
means the same for a copy and for a decode from k sources.

## Measurements

Release build, 8 storage nodes on one disk, two of them killed, on a 32-core VM with a load average of
75 to 88 from other work. The time runs from the first incomplete slot to health `ok`. The client load
was `stripefold bench run create --rate N` on two mounts.

| Data | Client load | Rebuilt | Per survivor | Client p99 before, during, after |
|---|---|---|---|---|
| 8 files of 256 MiB | 500 creates/s, near saturation | 851 MB in 3.0 s | 47 MB/s | 94, 965, 173 ms |
| The same | 300 creates/s | 834 MB in 3.6 s | 38 MB/s | 55, 136, 3,204 ms |
| The same, on 12 reserved cores, disk still shared | 300 creates/s | 876 MB in 3.1 s | 47 MB/s | 164, 31, 20 ms |
| The same | 300 creates/s | 887 MB in 3.2 s | 46 MB/s | 22, 29, 26 ms |
| The same | 300 creates/s | 859 MB in 3.1 s | 46 MB/s | 68, 38, 21 ms |
| 58,000 files of 2 KiB | none | 94 MB in 0.8 s | 20 MB/s, 9,000 fragments/s | |

The rates match the floor of 40 MiB/s. On reserved cores, p99 during the rebuild was 1.6, 1.3 and 1.8
times the better of the two samples without one, each of only 750 requests. So the target of 1.5x is not
shown. All eight nodes share one disk here, which carries the rebuild traffic of all of them.

With `STRIPEFOLD_FULL_SIZE=1`, a debug build had a million files of 200 bytes fully redundant 11.5 s
after two disks were destroyed, detection included, and read all back with two more nodes stopped.

Extrapolated: 12 TB over 399 survivors is 30 GB each, 12 minutes at the floor. A source that belongs to
twice the mean number of affected groups doubles that for its groups. 100 million fragments are
250,000 per survivor, so the fragment rate is no limit.

## Mistakes

- The first scheduler ran retried slots last, so that a failing slot could not interrupt others. But
  the first attempt often ends with a few stripes still in flight, which sent the most damaged group to
  the end of the queue. Retries now keep their priority and get two extra tasks instead of interrupting.
- "Incomplete and without previous holders" was taken to mean "has lost fragments". A rollback in the
  middle of a move has both, so the map now says it explicitly.
- Damaged fjall files were expected to give checksum errors. Damaging each file of a real index showed
  `EEXIST` for a missing version file and `EINVAL` for a flipped bit, and the node refused to start
  instead of rebuilding the index. Now every error that the environment cannot explain counts as damage.
