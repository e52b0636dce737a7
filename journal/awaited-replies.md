# Which thread waits for a serial job's commit

**Problem.** Below `--own-children`, a file of `tar` took 1,500 us against a FUSE floor of 700, and `bench job` without a policy took 46% longer than with 0.3.0.

All figures are from otherwise idle VMs with 32 cores, Linux 6.18 and one disk, with thin LTO. The options were switches in one binary, based on `d3fe7e2c`.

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
warm caches. It takes one core while the job's own core is idle. It replaces `--busy-poll` of mounts, which needed [two polling threads](commit-latency.md#changes).
A mount does it only after 32 requests with gaps of at most 4 ms, so the sparse operations of a farm's mounts cause no polling.

**Sharing the caller's core** should have removed both wake-ups of each request. The scheduler leaves a woken thread on a core that runs only `SCHED_IDLE` threads, and the reader
followed the caller through `/proc` once per millisecond. But the reader had to move 750 to 1,500 times per run, and a SETATTR fell only from 48 to 44 us. In the traced run the metadata nodes no
longer polled either. It also needs `CAP_SYS_NICE`, and each thread that the reader starts inherits its core and policy.

**Polling of metadata nodes during concurrent commits** of one group shortened the plain job's publishing step from 0.56 s (0.47-0.65) to 0.48 s (0.37-0.52), both measured on top of the last row.
That is 3% of the job. It was not kept, because it [costs half as much CPU time again](commit-latency.md#changes) where several mounts share a shard.

## Each change by itself

A later run on another such VM used the finished code, 2,000 files and three rounds. Each row adds one change, through `STRIPEFOLD_BUSY_POLL` and `STRIPEFOLD_FUSE_POLL`.

| us per file | `tar x` | `git clone` | `rsync -a` | `rm -rf` | CPU s: mount; metadata nodes |
|---|---|---|---|---|---|
| Before | 1,428, 1,415, 1,355 | 1,400, 1,410, 1,232 | 2,295, 2,067, 1,938 | 193, 167, 136 | 4.9; 16.5 |
| Metadata nodes poll for 4 ms instead of 2 | 1,424, 1,429, 1,326 | 1,330, 1,257, 1,153 | 2,053, 2,008, 1,845 | 154, 169, 156 | 4.9; 23.3 |
| The reader polls for replies | 1,472, 1,975, 1,360 | 1,474, 1,470, 1,288 | 2,032, 1,722, 1,581 | 151, 135, 162 | 8.3; 24.5 |
| It polls 500 us for a request instead of 100 | 1,384, 1,672, 1,144 | 1,219, 1,456, 1,116 | 1,603, 1,807, 1,603 | 147, 157, 126 | 8.8; 20.5 |

The longer polling of metadata nodes gains 3 to 11% for `git` and `rsync` in each round. **The 17% of `tar` in the first table did not repeat**, and the last row is within the noise of the third.
All three together take a fifth off `rsync`, for 80% more CPU time of the mount on otherwise idle cores. [Whole jobs](job-figures.md#the-run-at-bbba8b3b) gained nothing measurable.
With a polling reader, some runs of `tar` are much slower than the others. That was not traced; polling threads of the mount and the nodes may share a physical core there.

## What remains

With polling nodes, a commit takes 705 us. The sync is 280 of them, the four receives 70, and the six handlers with their sends 37 to 82 each. Their profile is flat. Each request without a commit costs at least 30 us,
and the mount's handlers add about 200 us to a file of `tar`. No single change is left that gains a tenth, except fewer waits: [witnesses](commit-latency.md#witnesses) at a round trip of 1 ms,
or a kernel that runs the reader on the caller's core.
