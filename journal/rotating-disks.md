# Rebuilds on rotating disks

## Problem

Every earlier rebuild read from the page cache. The simulator now has a disk of 150 I/Os and 200 MB per second, on which a rebuild gave
2.4 MB/s per survivor instead of 8.4, at over 4 times the normal p99.

## Roofline

At 8+3 and 8.4 MB/s, each survivor reads 67 MB/s and writes 8.4. The transfers alone take 38% of its time.

| Mean read | Seeks | Disk time without clients |
|---|---|---|
| 128 KiB | 513/s | 380% |
| 512 KiB, the longest fragment of a client | 128/s | 123% |
| 1 MiB, the longest of any stripe | 64/s | 81% |
| 2 MiB | 32/s | 59% |
| 3 MiB | 21/s | 52% |

So larger fragments are not enough. Nor is sorting: a source shares 10 of its 400 slots with the lost node, so its fragments are megabytes apart. **Slots must be clustered.**
Garbage within a run costs its transfer, and each client request within a run costs one more seek.

## Options

| Option | Result |
|---|---|
| A file per slot | Not built. A sync could no longer cover the writes of all slots |
| Merge each slot in order of stripe id, which needs no new request | Not built. Ids start with the shard and session, so that rewrites a slot many times |
| Rewrite windows of the log by slot, and rebuild in log order | Chosen. The nodes of a group have nearly the same order without any coordination |
| Detect a rotating disk by `queue/rotational` | Not built. It is the kernel's default, and was 1 for the virtual SSD of our machine. Clustering doubles the wear of an SSD |
| Detect it by the rotation rate in the device's SCSI page B1 | Chosen. The kernel derives its flag from the same field, but treats "unknown" as rotating. Tested only on a copy of the sysfs layout, since we have no hard disk |

## Simulated

14 nodes at 8+3. Files of 2 KiB to 16 MiB give fragments of 250 KiB on average, and a quarter of them is deleted. Open-loop cold reads of 4 KiB and creates of
256 KiB keep the disks 27% busy. There is no page cache, and index reads are free. One seed each; the p99 is that of the reads, as a multiple of about 45 ms.

| Batch, MiB | Window per slot | Span | Compacted at | Other | MB/s | p99 |
|---|---|---|---|---|---|---|
| 0.5 | None | A fragment | 50% | Without `rotating_disks` | 2.4 | 4.3 |
| 2 | 8 | 1 | 50% | Segments of 16 MiB, and a live unclustered end | 4.3 | 1.8 |
| 4 | 8 | 1 | 50% | | 3.9 | 2.9 |
| 4 | 8 | 1 | 80% | | 6.2 | 1.7 |
| 4 | 8 | 1 | 80% | Hedges delayed, as in the next two rows | 5.9 | 1.8 |
| 4 | 8 | 2 | 80% | | 6.6 | 1.9 |
| 8 | 16 | 1 | 80% | | 6.6 | 1.8 |
| 8 | 16 | 2 | 80% | | 7.1 | 2.2 |
| 8 | 32 | 3 | 80% | | 8.1 | 2.0 |
| 8 | 32 | 3 | 80% | Clients first for 60 instead of 25 ms; clustering gets 1% instead of 4% | 8.3 | 1.8 |
| 8 | 32 | 3 | 80% | The same in order of stripe id | 5.8 | 1.5 |
| 8 | None | 3 | 80% | The same without clustering | **0.5** | 1.9 |
| 8 | None | 3 | 80% | With at most 16 seeks per batch and longer waits for a decoder; a third of the data | 2.1 | 1.4 |
| 8 | 32 | 3 | 80% | With those two changes | 8.1 | 2.0 |

The chosen limit is 32 seeks; [docs/scale.md](../docs/scale.md#rotating-disks) has its results. The disks are then 95% busy, so little is left to gain.

With 3,000 MiB per node, a second seed gave only 6.3 MB/s at 2.4 times, and so did a run with spans of 2 MiB. That size ends just before a fourth window, so the
unclustered end can exceed the deleted files. With 3,400 MiB, the same seed gave 8.2. A node with less than a few windows of data thus gains less.

## Mistakes

- We expected hedges to waste disk time. Delaying them gained nothing.
- We expected short transfers to be free if they are consecutive. With 40 other I/Os per second, most are interrupted.
- Long batches collapsed on scattered data: sources read 49 bytes per rebuilt byte. The likely cause is that a batch used up its 64 attempts at busy decoders in 6 s, which
  restarted its slot. The two changes were measured only together.
- The first test of clustering clustered nothing, because each of its fragments was as long as a whole run at its tiny segment size.
- A pause was a multiple of the last transfer's wall time, so a stall of 2.5 s stopped compaction, and with it the checkpoints, for 6 s more. During a rebuild the factor was 99, and that pause
  outlasted the rebuild. A pause now ends with the activity that it makes room for, that of compaction is at most 1 s, and a long segment gets checkpoints on the way.

## Costs

Data is written 2.4 times in these runs, against 1.02. Clustering reads each fragment with a seek unless it is still cached. At a quarter of the disk's time that is
about 4 MB/s for fragments of 120 KB, so an existing full disk needs about a month, or 9 days without clients. Both are computed.

## Results with a floor of 9 MiB and 8 batches

| Simulated disks | Busy with clients | MB/s per survivor | p99 of cold reads; of creates |
|---|---|---|---|
| Rotating, default settings; one seed | 27% | **2.4** | **4.3; 5.3 times** |
| With `rotating_disks`; three seeds | 27% | **8.2**, 8.5, 8.5 | 1.4 to 1.9; 1.6 to 1.8 times |
| The same; two seeds | 16% | 8.9, 9.2 | 1.7 to 1.9; **2.1 to 2.5 times** |
| No disk limit, 10 Gbit/s; one seed | | **24.9** over 11 s, while the rate rises from its minimum | 1.1; 1.0 times |

## Throttled devices

The real devices were loop devices under the kernel's throttle, on a shared machine at a load average of 50. That throttle stalls requests for up to 100 ms.

| Throttled devices | MB/s per survivor | Reads per rebuilt MiB | p99 of creates |
|---|---|---|---|
| 0.4.0; two runs | **3.9, 4.1** | 33, 37 | **33 to 94 ms** |
| With `rotating_disks`, `dev` profile; two runs of 12 and 8 s | **6.5**, 8.6 | 11.0, 11.5 | **35 and 26 to 111 ms** |

They confirm the reads, but not the latency. The throttle admits 15 I/Os per 100 ms and then stalls all others, so the p99 of every rebuild is about 100 ms. It also has no seeks, and
limits reads, writes and bytes separately, which is more lenient than a disk.

## Emulated disks

`scripts/rotating-disk.c` replaced the throttle. It has the simulator's timing, below the real kernel, ext4 and index. One run each, with disks that clients keep 25 to 30% busy; the load average was 70 to 110, except in the last row:

| Change | MB/s per survivor; from 10% to 90% | Bytes read per byte |
|---|---|---|
| None | 3.8; 5.2 | 8.8 |
| A span is prefetched with `POSIX_FADV_WILLNEED`, so that it causes no readahead | 4.1; 4.8 | 8.1 |
| And restored fragments are synced per 4 MiB instead of 2. Not kept: a trace showed only 0.8% of the disk's time saved | 4.6; 5.4 | 8.0 |
| The log is clustered after the fill instead of during it; 16 batches | 4.6; 5.6 | 8.6 |
| The same on 8 reserved cores | 5.4; 6.1 | 8.1 |

Only the bytes are beyond the noise. With a readahead of 8 MiB, which our virtual disks have, they were 10.2 before the prefetch.

The simulator is too optimistic. A trace of the last row has these shares of a disk's time:

| | Without a rebuild | At 5.4 MB/s | At 8.4 MB/s, extrapolated |
|---|---|---|---|
| Clients' reads | 12% | 10% | 10% |
| Seeks of writes | 11% | 22% | 28% |
| Seeks of the rebuild's reads | | 14% | 21% |
| Transfers | 0% | 26% | 40% |
| Sum | 23% | 72% | 99% |

Each sync is two seeks on ext4, because an append commits the journal. The rest of the time went to checksums and thread switches between two transfers, and to the end of the rebuild, which reads the load's own unclustered files.
Left to try: verify a span while the next one is read, and prewrite segments for the rebuild, so that a sync needs no commit.

A clustering that runs during writes of 100 MB/s leaves runs of only 2 MiB, one per plan, and never joins them. A hard disk cannot take both at that rate.

## Longer transfers

On an idle 32-core machine the same benchmark gave 7.3 MB/s, and 8.0 from 10% to 90%, with disks that were 89% busy. So they have little idle time left, and we did not build the overlap of checksums and reads.
To save seeks, these variants ran four at a time on that machine, with 30,000 files:

| Span; sync of restored fragments; batch, MiB | MB/s per survivor; from 10% to 90% | p99 of reads; of creates, as multiples |
|---|---|---|
| 3; 2; 8 (kept), two runs | 5.5, 5.4; 7.0, 6.4 | 1.1, 1.3; 1.3, 1.9 |
| 3; 4; 8 | 6.7; 6.6 | 1.4; 2.3 |
| 3; 8; 8 | 6.8; 6.6 | 2.1; 4.0 |
| 4; 4; 8 | 6.4; 6.6 | 2.0; 3.4 |
| 4; 4; 12 | 5.7; 7.0 | 1.8; 3.2 |
| 4; 8; 12 | 5.6; 6.4 | 1.7; 3.5 |
| 6; 6; 12 | 6.0; 7.3 | 2.0; 2.9 |

No variant raises the sustained rate beyond the noise, and each breaks the limit of twice the p99, because a client's sync waits behind the longer write. Five of the eight runs
lost 6 to 10 s outside the middle, with disks only 76 to 79% busy on average, and three lost none. That is not traced.

Prewritten segments were only computed. They save one seek for each of about 12 syncs per second, or 8% of a disk's time, but the zeros cost 5% in transfers, plus their own seeks.
