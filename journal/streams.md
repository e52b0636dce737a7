# What limits large reads and writes

1 GiB in blocks of 1 MiB, read through another mount. The whole cluster (8 storage nodes, 4+2, TLS, 4 mounts) and the
load share 16 cores and one disk of an idle VM. Reads come from the storage nodes' page caches.

## Roofline

| Path | Per MiB of user data | Limit, MiB/s | Measured |
|---|---|---|---|
| Write, 1 stream | 2 FUSE requests and 2 copies while the writer waits | 2,000 (in-memory FUSE, direct I/O) | 780 to 870 |
| Write, 8 streams | 1.5 MiB encrypted, decrypted, checksummed, written and synced; 7 ms of CPU | 1,330 to 1,900 (the disk's 1,990 to 2,850, divided by 1.5) | 1,250 to 1,400 |
| Read, 1 stream | 1 FUSE request, 2 copies through the page cache | 1,240 (in-memory FUSE) | 870 to 1,080 |
| Read, 8 streams | 1 round trip, 6 more copies in the disk read, TLS and TCP; 3 ms of CPU | 4,290 (in-memory FUSE, 4 streams); 5,300 (CPU) | 3,050 to 3,690 |

## Options, each by itself

Three alternating runs, in MiB/s.

| | Write, 1 | Write, 8 | Read, 1 | Read, 8 | Peak memory of a mount, MiB |
|---|---|---|---|---|---|
| **Defaults** | 777, 873, 836 | 1278, 1246, 1396 | 871, 1070, 1080 | 3046, 3190, 3688 | 160 to 177 |
| No read buffer below TLS | 674*, 852, 821 | 559*, 1305, 1293 | 396*, 912, 1060 | 1771*, 3328, 3150 | 161 to 181 |
| Every woken task handed off | 780, 860, 838 | 1261, 1307, 1316 | 909, 1063, 958 | 2996, 3116, 3381 | 168 to 176 |
| Kernel readahead of 4 MiB | 795, 854, 836 | 1241, 1298, 1246 | 1002, 1190, 1048 | 3198, 3390, 3220 | 170 to 181 |
| 8 MiB, and a client window of 32 MiB | 781, 924, 828 | 1368, 1268, 1435 | 1260, 1242, 1150 | 2770, 3289, 2771 | 202 to 210 |
| 16 uploads, and 64 MiB per file | 775, 891, 856 | 1218, 1253, 1204 | 950, 1007, 1083 | 2568, 3017, 3124 | 218 to 226 |
| 4 uploads | 797, 872, 854 | 1279, 1308, 1370 | 904, 980, 1056 | 3009, 3040, 3319 | 164 to 171 |

\* The first run on a new VM, probably slowed by the first touch of its memory.

- The upload count and the per-file limit were the first suspects, and neither matters. So one stream is probably
  limited by its FUSE requests, not by the depth of the pipeline.
- Deep readahead gains 16% on one stream, but loses 13% on eight, and the kernel would read as much for each page
  fault of a mapped file. It stays at 1 MiB.
- rustls reads 4 KiB per system call. A buffer of 128 KiB below it was expected to save far more than the 0 to 6% of
  a single stream's CPU time that the two valid runs show, which is within the noise. 0.2.0 had it. It is now only in
  `experiments/tls-read-buffer.patch`, since a job reads far less than a stream and so cannot gain 5% from it.
- `ring` already uses VAES. Encryption and decryption together are 10 to 12% of a profile of the cluster, which bounds
  the gain of `aws-lc-rs`. It needs a C build and was not tried.

## Write-behind on storage nodes

On 32 cores and 6 storage nodes, 80% of the log writer's CPU time went to new page cache pages, which this VM
first has to get from its host. The disk was idle meanwhile, because a batch was copied whole and then synced.
Now `sync_file_range` starts the write-back of each fragment while the next is copied.

| 8 write streams, MiB/s, in the order ABBAAB | Without | With |
|---|---|---|
| After a pause of 1 s | 574, 582, 563 | 1,105, 1,213, 1,145 |
| After 6 GiB were touched and freed | 587, 633, 585 | 1,235, 1,212, 1,198 |

Six threads that only append and sync gained nothing from it (last row below), probably because they reuse warm pages.
So the gain can be smaller on other machines. The limits, in one run of three rounds without link-time optimization:

| MiB/s | Write, 1 | Write, 8 | Read, 1 | Read, 8 |
|---|---|---|---|---|
| Stripefold | 1144, 1148, 1273 | 951, 656, 957 | 1366, 1453, 1507 | 5198, 6034, 5056 |
| With one FUSE reader for writes (not kept) | 1143, 1086, 1219 | 1343, 1338, 1350 | 1322, 1384, 1480 | 5967, 5858, 7104 |
| FUSE that discards writes and reads from memory | 2334, 2185, 2351 | 12085, 11819, 12330 | 1723, 1804, 1832 | 10264, 10979, 11243 |
| Disk divided by 1.5: appends; write-behind; `O_DIRECT` | | 1222 to 1410; 881 to 1425; 997 to 1094 | | |

- The two Stripefold rows probably differ because of their order: the second cluster of each round ran while the
  first deleted its files. Running first, the unchanged code wrote 1424, 1323 and 1272 with 8 streams.
- `O_DIRECT` is slower than buffered writes here, and would send the first read to the disk.
- One write stream spends about 1 ms per MiB: 0.26 in the kernel's copy, 0.2 in pinning the FUSE buffer's pages, 0.13
  in the copy to the batch and 0.15 in the benchmark. Zeroing the parity is 0.4% of the cluster's CPU time.
- Reads have no dominant cost: copies in the kernel and in TLS are about a quarter of their CPU time.

## Why `7573d55` wrote one stream faster

It used direct I/O for write-only handles from Linux 6.6 on. `b83c02e` limited that to FUSE 7.46, to protect mappings. The development
machine has that version, so its profiles showed nothing; the benchmark machine has Linux 6.18. Since
[direct writes are safe beside mappings](mappings.md), all kernels use them again.

| MiB/s on an idle VM with Linux 6.18, three alternating runs | Page cache | Direct I/O | And one polling reader | MooseFS |
|---|---|---|---|---|
| `5a84f5b` with only that condition changed; `bench run stream-write`, 1 GiB | 773, 675, 677 | 1089, 929, 971 | | |
| This version; one buffer written 512 times, first file of a mount | 726, 736, 692 | 969, 953, 938 | 1086, 1113, 1080 | 503, 476, 446 |
| Its second file | 1052, 964, 905 | 1086, 1050, 1039 | 1216, 1320, 1212 | |

A long WRITE used to add a reader, so two sleeping threads took turns at one writer. Now only a request of another thread does.
The wrong guess was huge pages, which `7573d55` still had: on tmpfs a MiB took 699 us with them and 634 us without.

Eight read streams are limited by CPU time. At 5,200 MiB/s the cluster used 21 cores, 3.1 ms per MiB, beside the 8 reading threads.
Copies are 30% of that, TLS 10%, pinning the reply's pages 4% and checksums 4%. Twice MooseFS's rate needs a fifth less.

## Hedges cost space: large writes are no longer hedged for slowness

With 6 storage nodes, a hedge that avoids one node has k = 3, and the first attempt stays as an orphan until it is
collected. Eight writers of files from 1 to 16 MiB saturate the disk, so their hedges only added load.

| Bytes in the logs per user byte (the code needs 1.5) | Three runs, 32 cores | Files per second |
|---|---|---|
| Hedged when slow | 1.537, 1.560, 1.515 | 125, 167, 198 |
| Hedged only for a silent node or a stalled disk | 1.509, 1.518, 1.519 | 159, 187, 193 |

The cost is that a disk that is slow, but within four hedge delays, now slows the streams that use it.
