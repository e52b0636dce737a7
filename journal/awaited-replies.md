# Which thread waits for a serial job's commit

**Problem.** Below `--own-children`, a file of `tar` took 1,500 us against a FUSE floor of 700, and `bench job` without a policy took 46% longer than with 0.3.0.

All figures are from one otherwise idle VM with 32 cores, Linux 6.18 and one disk, with thin LTO. The variants were switches in one binary, based on `d3fe7e2c`.

## Timeline

Median us since the kernel queued the request, from `perf record` of the FUSE, socket and `fdatasync` tracepoints. A send is recorded at its end.
The plain file is a `create`, a `write` of 4 KiB, a `close` and a `rename` outside an owned tree. Each column is one run of 500 or 600 files, before the changes.

| | `tar`: FLUSH | Plain: CREATE | FLUSH | RENAME |
|---|---|---|---|---|
| The mount has sent the request | 89 | 49 | 62 | 52 |
| The leader has received it | 110 | 55 | 68 | 59 |
| The leader has executed it and sent the entry | 276 | 126 | 151 | 153 |
| A follower has received that | 309 | 138 | 163 | 163 |
| Its `fdatasync` starts | 369 | 175 | 209 | 199 |
| Its `fdatasync` ends | 655 | 455 | 489 | 476 |
| It has sent the acknowledgement | 712 | 505 | 542 | 531 |
| The leader has received that | 767 | 520 | 555 | 550 |
| The leader has applied the entry and replied | 861 | 587 | 626 | 621 |
| The mount has received the reply | 902 | 623 | 662 | 654 |
| The mount has answered the kernel | 981 | 705 | 722 | 722 |
| The caller sends its next request | 1,019 | 768 | 758 | 777 |

The other requests wait for no commit. From each to the caller's next request, `tar` took 42 us for LOOKUP, 80 for the directory's GETATTR behind RELEASE, 85 for CREATE,
70 for each of 1.3 WRITEs, 48 for each of 3 SETATTRs and 34 for GETXATTR. That is 480 us. The plain file has two GETATTRs of 66 us, two LOOKUPs of 30 and a WRITE of 94.
The kernel decides on all of these requests.

The first column shows that **the metadata nodes did not poll for `tar`**: their receives take 21 to 55 us instead of 6 to 19. They polled only if four of five commits came within 2 ms.
Those of `rsync` never did, and those of `tar` were near that limit while the nodes slept.

## Options

Six runs in alternating order, with 600 files and a job of 180 units. Medians and ranges; the first three columns are us per file.

| | `tar x` | `rsync -a` | `rm -rf` | Plain job: populate, s | Mount's CPU time for the tools, s |
|---|---|---|---|---|---|
| Before | 1,652 (1,372-1,939) | 2,466 (2,220-2,495) | 191 (162-229) | 0.87 (0.76-0.94) | 1.7 |
| **The FUSE reader polls for the commit's reply** | 1,374 (1,200-1,524) | 2,030 (1,746-2,549) | 174 (152-185) | 0.79 (0.67-0.82) | 2.9 |
| It runs on the caller's core, with `SCHED_IDLE` during each reply | 1,593 (1,264-1,902) | 2,146 (1,709-2,375) | 189 (166-213) | 0.92 (0.74-1.02) | 1.4 |
| The same with `SCHED_IDLE` throughout | 1,653 (1,572-1,829) | 2,038 (1,786-2,628) | 165 (102-251) | 1.07 (0.96-1.32) | 1.3 |
| It polls for the reply on the caller's core | 1,963 (1,690-2,318) | 2,713 (2,079-3,306) | 191 (173-213) | 1.30 (0.91-1.45) | 3.4 |

All but the first row also kept a second reader from starting for a single caller. That rule was not measured by itself, and was not kept.

**Polling for the reply** was chosen. The reader reads the socket and runs the connection's task itself, so neither the reactor's thread nor the reader has to wake, and the reply is handled in
warm caches. It takes one core while the job's own core is idle. It replaces `--busy-poll` of mounts, which gained as much with [two polling threads](commit-latency.md#changes).
A mount does it only after 32 requests with gaps of at most 4 ms, so the sparse operations of a farm's mounts cause no polling.

**Sharing the caller's core** should have removed both wake-ups of each request. The scheduler leaves a woken thread on a core that runs only `SCHED_IDLE` threads, and the reader
followed the caller through `/proc` once per millisecond. But the reader had to move 750 to 1,500 times per run, and a SETATTR fell only from 48 to 44 us. In the traced run the metadata nodes no
longer polled either. It also needs `CAP_SYS_NICE`, and each thread that the reader starts inherits its core and policy.

**Polling of metadata nodes during concurrent commits** of one group shortened the plain job's publishing step from 0.56 s (0.47-0.65) to 0.48 s (0.37-0.52), both measured on top of the last row.
That is 3% of the job. It was not kept, because it [costs half as much CPU time again](commit-latency.md#changes) where several mounts share a shard.
