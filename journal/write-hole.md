# The write hole

## Problem

An in-place update of part of a stripe changes data and parity on different disks. A crash between
the two leaves them inconsistent, and a later decode then returns wrong bytes, even for blocks that
the write never touched [1]. In Stripefold the writer is a build machine, which can die at any time,
and it does so while storage nodes are down. With 2,000 writers this is routine, not a corner case.

## Options

None of the rejected options was built. The costs are those that their sources state, or arithmetic.

| Option | Used by | Cost here |
|---|---|---|
| Log partial parity before each write | Linux md PPL | Up to 30-40% slower, and data in flight can still be lost with a disk [1] |
| Journal data and parity first | Linux md journal [2] | Every byte is written twice |
| Update in place, keep the old bytes for rollback, roll forward later | Ceph [3] | A read before each partial write, two phases, and a primary that orders the writes of an object |
| Replicate first, encode later | | 3 + 1.5 bytes written per byte at 4+2, and a second data path to test |
| Forbid overwrites | | Linkers, SQLite and logs do not work |
| A new stripe of its own width for every write | ZFS RAID-Z [4] | Short stripes cost as much as mirrors; files fragment |

A 4 KiB overwrite at 4+2 shows the difference. In place it needs the old data and both old parity
blocks (3 reads), 3 writes and a record for recovery, in at least two sequential round trips. Out of
place it is a 1+2 stripe: no read and 3 writes in one round trip, then the metadata commit.

## Decision

Fragments are immutable. A write becomes a new stripe that holds only the written bytes, and a single
Raft entry points the extent map at it after all k + m fragments are durable. A crash before that entry
leaves unreferenced fragments, which are swept. No state exists in which a reader can reach data and
parity of different versions, so there is no recovery procedure to get wrong.

Variable width is not what closes the hole. A critique of RAID-Z makes that point well: the safety comes
from writing whole stripes and switching a pointer atomically [5]. Variable width only makes whole
stripes affordable for short writes.

As a second line of defence, block checksums include the stripe id, and decoded bytes are checked
against the writer's checksums. Fragments of two encodings therefore give an error
(`source_of_a_different_encoding_is_detected_after_decoding`).

## What it costs

- Short writes take m + 1 times their size: see [fragment-size.md](fragment-size.md).
- Overwrites split extents. The writer merges short extents in the background.
- A stripe keeps all its space until its last byte is overwritten or compacted.

## What it made easy

A write to a slow node is hedged by writing another stripe elsewhere, because an abandoned attempt
has no effect ([hedging.md](hedging.md)). Prefetched bytes are keyed by stripe id and cannot be stale.

## Sources

1. Linux, `Documentation/driver-api/md/raid5-ppl.rst`.
2. mdadm, `md(4)`, section "RAID456 WRITE JOURNAL" (excerpt).
3. Ceph, `doc/dev/osd_internals/erasure_coding/ecbackend.rst`.
4. Oracle Solaris 11.4, "RAID-Z Storage Pool Configuration".
5. <http://pl.atyp.us/wordpress/index.php/2005/11/zfs-challenge/> (excerpt).
