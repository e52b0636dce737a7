# Repacking and compression

The first part is this tree's. The [second](#from-the-unlanded-tree) comes from the [unlanded tree](unlanded-work.md), and its
figures are from there. That tree's release of sparse images was not ported, and is in `experiments/sparse-image-release.patch`.

## Changes to the move

| Question | Option | Verdict |
|---|---|---|
| What the entry compares | The extent's version against the index of the read, as packs of staged data do | It gives a run of extents the highest of their versions, and embeds short maps, whose extents have the file's version. Both can fail a conditional write-back of an unchanged range |
| | **The extent itself, and each keeps its version** | Equal extents have equal bytes (I1). The price is that a log with many commits keeps its extent count |
| What the followers confirm | The inode | Misses an outdated extent key of a long map |
| | **The inode and the moved extents** | |
| Leases | Revoke none | Each later read from a cached inode would first ask k + m nodes for a deleted stripe. Not built |
| | **Revoke the directory's, without counting that as contention** | |

## Compression

The hard part is a mount of 0.4.0, which reads extents from the shards and also from images.

| Option | Verdict |
|---|---|
| A new variant of `ExtentData` or `Codec`, translated for old mounts | Images are immutable and read from storage nodes, so nothing can translate them |
| The same, once the cluster refuses old mounts | A paused or later mount of 0.4.0 would lose access, and until then nothing is compressed |
| Storage nodes compress each fragment | Parity of compressible data hardly compresses: at 8+3 it alone takes up to 0.375, and the target is 0.6 |
| **The compressed length in the stripe's id** | No encoding changes, and everything above `read_piece` keeps counting user data. Old mounts get computed fragments. The id has 41 instead of 55 random bits against reuse after a restore |

Only the last was built. A table of incompressible stripes would have added a key to each deletion and a prefix to `repair`, so the leader
keeps a watermark in memory, and samples again after a failover.

`zstd -b3` on 30 MB of a Rust target directory gave ratios of 3.01, 3.07 and 3.13 for frames of 16, 32 and 64 KiB, and decoded 290 to 390 MB/s on the
loaded machine. The first version had 64 KiB, so a short read decompressed for 170 us or more.

## Measurements

12 storage nodes at 8+3 with their disks in memory, `inline_limit` at 1 KiB, and a build at optimization level 1, at a load average of 70 to 110 on 32 cores.
Reads alternated between a cluster with and one without repacking. Each was an `open` and a `pread` of 4 KiB at a random offset on an unused mount.

| | Without repacking | Frames of 64 KiB | Frames of 16 KiB |
|---|---|---|---|
| Stored bytes per byte: 1,000 random files of 16 KiB | 4.0 | 1.375 | 1.375 |
| The same for 375 MB in 5,053 files of a Rust target directory without debug information, and logs | 1.40 | 0.49 | 0.50 |
| Median read time relative to the other cluster: the random files | 1 (0.7 to 0.8 ms) | 0.92 | 0.96 |
| Compressed files below 1 MiB, three runs of 100 | 1 | 2.01, 1.76, 2.01 | 1.28, 1.42, 1.29 |
| The first read of 80 longer files, which also fetches the index | 1 | 1.92 | 1.73 |
| Later reads of those, three runs | 1 | 2.21, 1.35, 2.00 | 1.05, 1.07, 1.11 |

So the first read of a compressed stripe misses the target of 1.5. The [next section](#the-first-read-of-a-stripe) is about that.

With frames of 64 KiB, a mount of 0.4.0 read the compressed tree without a difference in 8.5 s, against 5.4 s for a current one, and in 17 s with two storage nodes killed.

## The first read of a stripe

A short read without the index now also fetches the range around the interpolated position. This is the share of frames within a margin of that position, in 40 libraries and programs:

| User data per stripe | 16 KiB | 32 KiB | 64 KiB | 128 KiB |
|---|---|---|---|---|
| 1 MiB | 67% | 85% | 96% | 100% |
| 4 MiB, the longest | 28% | 50% | 79% | 96% |

The margin is a 24th of the stored length, or about 55 KiB. A miss costs no further round trip, but a third read of a disk. Shorter stripes would predict better and slow rebuilds down. A node cannot
look the frame up itself, because the index is in the first fragment. An index in the extent would change what a mount of 0.4.0 decodes.

Runs of `experiments/repacking/measure.py` on 8 cores of a busy machine, in their order. Reads are relative to a cluster without repacking, and the p99 to the time before it:

| Estimate | Random byte of the build: median; mean | Random file of it: median; mean | p99 of creates; of reads |
|---|---|---|---|
| With | 1.21; 1.32 | 1.08; 1.10 | 1.28; 1.17 |
| Without | 1.46; 1.44 | 1.15; 1.22 | 1.19; 1.00 |
| With | 1.36; 1.27 | 1.50; 1.24 | 0.26; 1.36 |
| Without | 1.38; 1.16 | 1.60; 1.32 | 1.39; 1.30 |
| With | 1.34; 1.68 | 0.88; 1.60 | 1.66; 1.23 |

So the gain is about 0.1 in the median, and hardly above the noise. The disks were in memory and the round trip was that of loopback; we expect more where a read waits longer.
The earlier 1.73 was measured at optimization level 1. The repacking moved 8 MB/s and shared its 8 cores with the clients.

## Mistakes

- The packer of cold files was created only for the first move of a term. So nothing fenced the packer of an earlier leader, and its
  uncommitted stripe was never swept. Simulator seed 164 found that.
- A restricted client may read a range of a pack's user data. Once the compressed pack is shorter than that range, the same capability
  would have covered all its fragments, and so the other files. The stored bytes now need a capability of their own.

## From the unlanded tree

### Problem

Contended directories [stage nothing](small-file-packs.md#no-staging-in-contended-directories), so the farm's main load kept
3 times its size at 4+2, and 4 times at 8+3. Data from a small or degraded cluster kept its narrow code. A result of 1 MiB that was
renamed out of a clone kept the image's 151 MiB.

### Options

Only the options in bold were built.

| Question | Option | Verdict |
|---|---|---|
| How to find candidates | A queue row per commit | Lengthens each create's entry, and costs a deletion for files that never get cold. Old files, a new code and a deleted snapshot still need a scan |
| | Changed inode ranges in the leader's memory | Needs the same scan after each failover |
| | **Only the scan** | No record and no conversion. Its price is latency in a huge shard, and steady reads of the store |
| What to move | Stripes with k = 1 | A second rule for narrow codes, and a third for packs that are 50% to 90% full |
| | **Any stripe with over 8% excess** | One rule and one oracle. In the worst case a pack is rewritten after each 8% of deletions, within `repack_rate` |
| The last short pack of a scan | Leave it for later | Every shard keeps a remainder, and a large `min_fragment_size` could stop all progress |
| | **Full k at any length** | A second scan moves nothing |
| Stripes in a snapshot | Move them | Frees nothing, and charges the snapshot's quota for the old copy |
| | **Skip them, and check again in the entry** | A file stays at 3x if a snapshot takes it before it is cold |
| Stripes in a backup | Skip them | With rolling backups nothing would ever move |
| | **Move them below 80% of the space** | |
| A sparse image | Turn the remaining extents into holds, as copies do | Moves no bytes, but a small file keeps its 4 MiB stripe, so the copy is needed anyway |
| | Copy once the clone's root is removed | Misses an import that has lost most of its files |
| | **Copy below half of the image's bytes per attachment** | Each shard decides alone, with one request per image and scan |

### Measurements

20,000 files with log-normal sizes (median 10 KB, 360 MB in all) were written by 0.2.0 through 4 mounts into 4 split directories, with
`inline_limit` at 1 KiB in place of contention. A release build then started on the same data, with 3 metadata nodes and disks in memory.
One run per column, at a load average of 58 to 104 on 32 cores, so the times are upper bounds. CPU times include the idle cluster's.

| | 4+2 on 8 nodes | 8+3 on 12 nodes | 8+3, `repack_rate` 1 GiB |
|---|---|---|---|
| Stored / file bytes, before | 2.334 | 2.941 | 2.941 |
| The same, after | 1.500 | 1.376 | 1.376 |
| Files per second | 840 | 640 | 1,900 |
| CPU per file on metadata; storage nodes, us | 420; 390 | 620; 640 | 330; 390 |
| Fragment reads; writes per file | 1.09; 0.08 | 1.22; 0.16 | 1.22; 0.16 |
| Log entries per file, with the deletions | 0.025 | 0.031 | 0.021 |
| Cold read of random files, fragment reads per file before; after | 1.23; 1.15 | 1.28; 1.19 | 1.28; 1.20 |
| The same in the order of a listing | 1.49; 0.50 | 1.52; 0.56 | 1.53; 0.55 |

Every byte was then right, also with two storage nodes killed, and `fsck` found nothing. 8,000 files of 0.1.0 went from 2.352 to 1.500.
The renamed or linked result of 1 MiB leaves under 2 MiB stored. The effect on the latency of a loaded cluster was not measured.

Serial cold reads seemed up to 2.7 times slower after repacking at 8+3. That was the machine's load. Alternating between packed and
unpacked files in one cluster gave medians of 2.16, 1.71 and 1.70 ms against 2.14, 1.73 and 1.65 ms.

### Mistakes

- An open file kept its cached extents while their count and the data version were unchanged, which was right for merges. Encoding a file
  again changes neither. The reader then asked for a deleted stripe, and waited 5 s for a paused holder. The test passed at first only because
  its one read missed that node.
- Sorting by `Inode::parent` was expected to group files by their present directory. A rename keeps that field, so it groups them by the
  directory of their creation, whose lease the entry revokes.
