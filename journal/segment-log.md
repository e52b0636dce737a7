# Segment log: how to write and sync

## Problem

Every saved file waits for a sync twice: on the storage nodes, and in the Raft log. A sync that
extends a file also has to write file system metadata.

## Measurements

One thread, `pwrite` and `fdatasync` in a loop on ext4 on a virtio disk of a shared VM. Medians in
microseconds from two runs of 250 syncs (48 for 4 MiB). Direct writes were rounded up to 4 KiB.

| Target blocks | 300 B | 16 KiB | 64 KiB | 4 MiB |
|---|---|---|---|---|
| Buffered, appended | 360, 201 | 362, 363 | 382, 373 | 19,517, 2,395 |
| Buffered, `fallocate` | 306, 142 | 344, 408 | 399, 330 | 2,681, 2,093 |
| Buffered, already written | 163, 137 | 121, 155 | 190, 159 | 1,802, 1,461 |
| `O_DIRECT`, appended | 268, 188 | 209, 247 | 300, 274 | 2,960, 2,887 |
| `O_DIRECT`, `fallocate` | 236, 185 | 203, 219 | 286, 267 | 3,157, 2,940 |
| `O_DIRECT`, already written | 113, 111 | 124, 126 | 166, 164 | 1,981, 2,579 |

The 19,517 was the first large run, almost all of it CPU time, and did not repeat.

## Options

- **`fallocate`**, the first plan, gains nothing for small writes: converting an unwritten extent is a
  metadata change too. It would also make an idle local cluster occupy 700 MB.
- **Already written blocks** save about 0.2 ms, more than half of a 16 KiB sync. Zero-filling 4 MiB
  costs about 2.4 ms, so it pays only below a few hundred KiB per sync, and it doubles the bytes written.
- **`O_DIRECT`** saves at most another 50 us on written blocks, and is slower for 4 MiB, although it
  needs a third of the CPU time there. It needs an aligned copy of each payload, pads each sync to a
  block, and sends the first read of a fresh file to the disk. In a build that read usually follows at
  once. Rejected; worth another measurement if CPU time limits large streams.

## Decision

Buffered writes. While the last 32 syncs average at most 48 KiB, a background thread zero-fills a spare
file, from 2 MiB and doubling up to a quarter of `segment_size`. A removed segment becomes the spare
file at no cost, which is the steady state of the Raft log. Large streams append, and a new node
writes nothing in advance. [small-file-latency.md](small-file-latency.md) has the gain end to end.

An append to such a file is padded with zeros to the end of its page. Otherwise the kernel first reads that page if it was evicted
([key-value-store.md](key-value-store.md#metadata-larger-than-memory)).

Recycled files contain valid old records. A generation number in each header would reject those, but
not a log that a user has stored as file data, which recovery would meet while it searches behind a
torn record. The header checksum therefore covers a random salt and the offset. The salt is in the file
name: a segment header would be one more sync per segment and one sector whose loss costs the segment.

## CPU time of the spare file

At 65,000 creates/s on 400 nodes, the thread that writes the zeros had 15% of a storage machine's busy samples, and the disks wrote 2.2 times the fragments' bytes. We expected a gain from turning it off under load.
But the top symbol was the first touch of new pages, which the writer would otherwise pay. CPU time per sync of 16 KiB in us, on ext4 without a journal on a busy machine, as the mean of three alternating rounds:

| Target blocks | Zeros | Write and sync |
|---|---|---|
| Appended | | 273 |
| `fallocate` | | 224 |
| Zeros through the page cache (kept) | 17 | 77 |
| Zeros with `O_DIRECT`, in parts of 1 MiB | 2 | 99 |

## Torn tail or corruption

"Valid records follow, so it is corruption" is wrong: sectors of one unsynced batch reach the disk in
any order. Each header carries the offset that was synced when it was written, and only a later header
with a greater offset proves corruption.

## Reasons for smaller rules

- Recovery writes the last batch again, because after a failed sync the kernel can still hold pages that it never wrote.
