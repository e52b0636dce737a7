# A mount's CPU time per durable create

## Problem

With 100 mounts, 15 metadata nodes and 24 storage nodes on one machine, at 2,000 creates of 16 KiB per second, a create took
2.0 ms and 23 context switches in the mounts, and 0.6 ms in the storage nodes. The goal for both was 0.8 ms. **It is missed.**

## What a create does

Counts of release 0.4.0 in that run, per `open(O_CREAT)`, `write`, `fsync` and `close`:

| Work | Count | Can it go? |
|---|---|---|
| GETATTR of the directory | 2 | No. The kernel checks twice, and a timeout would also cover [the times](times.md) |
| LOOKUP, CREATE, WRITE, FSYNC, FLUSH, RELEASE | 6 | No. FLUSH and RELEASE send no RPC |
| GETATTR of the new file | 1 | Only with a lease, for which other mounts would wait. It sends no RPC |
| Reads of `/proc/TID/syscall` | 3, and 2 opens | The opens |
| `LookupAndLease`, `Mutate` | 1, 2 | Not by the mount alone |
| `WriteFragment` | 0.85 | Yes, by staging |
| Renewals; lease requests; latency reports; other background RPCs | 0.59; 0.18; 0.20; 0.3 | Partly |
| Wake-ups of the reader monitor | 5.6 | Yes |
| Wake-ups of the reactor: replies, and timers | 8.4, of which about 2.6 for timers | Those for timers |
| Bytes that `memcpy` moves | 660 KB, of which 560 KB are futures | The futures |

A mount that has just become idle takes 3.7 ms and 45 wake-ups per second, or 0.2 ms per create at this rate.

## Roofline

Nine FUSE requests and three replies are 12 wake-ups. At 15 us per request and 30 us per RPC they would take 0.2 ms.
But each takes 100 to 160 us, mostly in user space, and the profile is flat: 3,300 functions with 1.5 MB of code, and no function of
ours above 0.6%. A mount sleeps for 50 ms between creates, so we take that for cache misses; the VM has no counters to show it.
One mount at 320 creates/s takes 0.9 ms per create, a third of the time at 20. So **the floor of this code at that rate is about 12 times 100 us**,
and a third of the time needs fewer requests, which the kernel decides.

## Method

Mounts of each variant shared one cluster and one open loop of 20 creates/s per mount, 6 to 12 mounts each, on a 32-core VM
at load averages of 25 to 90. So the noise hits all variants alike, and runs cannot be compared with each other. Each row is one run, without LTO.
Identical variants were not compared; we read differences below 4% as noise.

| Change | us per create, before and after | Switches | Kept |
|---|---|---|---|
| The monitor waits on a `timerfd` that readers set and postpone, and idle parking lasts 300 ms | The monitor: 81 to 151, then 2 | 3.4 to 5.7, then 0.05 | Yes |
| Timers on one `timerfd` instead of Tokio's wheel | The reactor's threads: 1,124, 1,143 | 8.1, 7.0 | Yes, for the switches |
| Those two together | 2,789, 2,581; 2,985, 2,696; 3,203, 3,060 | 18.5, 11.3; 20.7, 13.7; 22.3, 14.5 | |
| Futures are boxed where they are made (190 KB of copies), and 64 `/proc` files stay open. Not timed apart | 3,060, 2,844 | | Yes |
| No polling for requests | 2,607, 2,672; 2,696, 2,608 | | No |
| One Tokio worker | 2,607, 2,640 | 21.1, 21.1 | No |
| One worker and one reader | 2,607, 2,522 | 21.1, 18.9 | No |
| The process is pinned to one core | 2,607, 2,510 | 21.1, 20.0 | No |
| Code in private huge pages | 2,429, 2,812 | | No. The mounts no longer share it in the CPU's cache |
| The linker puts the hot functions together: 327 pages instead of 1,545 | 2,696, 2,603 | | No |
| mimalloc never purges | 2,429, 2,439 | | No |
| `opt-level = "s"`, against 0.4.0, both with thin LTO | 2,110, 2,422 | | No |
| Fat LTO and one codegen unit, against 0.4.0 | 2,462, 2,179 | | No. The build took 22 minutes on the loaded VM, mostly on one core |

We expected most from running a request on one thread, with the FUSE reader as the reactor. The rows with one thread and one core bound that gain at
4%, so it was not built. A reply already runs its task to completion on the thread that reads it, and each remaining wake-up is an event from outside.

Three changes remove background requests. Their CPU time was not measured apart.

- Beyond 5 metadata nodes, fewer than 64 mounts keep a term for their mutations, since each renews with every node. The others notice
  a silent leader at their next call, as the 65th always did.
- A lease request that was refused before starts no term.
- Latencies are reported once per second, unless one is long enough to count as late.

## Staging or stripes

A stripe of 16 KiB is three requests and three syncs. Staged bytes add no message. A contended partition [turned staging off](small-file-packs.md#no-staging-in-contended-directories)
from 100 changes per second, for 2 s. So a new directory wrote stripes for 2 s after its split, and one with 180 creates/s wrote them forever.

Now the latest reply decides, and in an unsplit directory the mount's own changes must also be under 20 ms apart: only then do they queue for the kernel's lock.
A split directory keeps the old rule, since at that rate on every shard the metadata tier is the scarce one.
One run each with 36 mounts, 6 metadata nodes and 720 creates/s, in us, with the changes above:

| | Fragments per create | Mounts | Storage | Metadata | Total | Packets |
|---|---|---|---|---|---|---|
| Before | 2.98 | 2,542 | 1,475 | 2,217 | 6,234 | 26.5 |
| After | 0.27 | 1,919 | 345 | 2,976 | 5,240 | 20.4 |

Direct I/O on storage nodes was not built. A synced write of 20 KiB into a prewritten file took 140 to 145 us of CPU time through the page cache, and 123 to 126 us with
`O_DIRECT | O_DSYNC`, both with 3 switches. That is 4% of a fragment's 500 us, and the first reader would lose the cached copy.

## Together

Commit `77d3f135` and these changes, with thin LTO, alternated three times at the full size of the first section. The VM ran nothing else, but its host was contended. Medians and ranges in us:

| | Mounts | Storage | Metadata | Packets | p50, ms |
|---|---|---|---|---|---|
| Create, before | 2,658 (2,475-3,142) | 645 (605-793) | 4,084 (4,032-4,118) | 30.7 | 26 (16-101) |
| After | 2,081 (2,074-2,323) | 310 (306-344) | 4,346 (4,128-4,379) | 31.4 | 14 (14-39) |
| With a rename, before | 3,735 (3,494-4,402) | 552 (531-683) | 4,574 (4,432-4,795) | 35.1 | 67 (38-541) |
| After | 3,126 (3,080-3,825) | 301 (289-341) | 4,924 (4,312-4,943) | 37.3 | 39 (35-197) |

## The plain job

`bench job --units 400` sent these requests. Its time is that of the serial commits.

| Cause | Requests | Change |
|---|---|---|
| Each `unlink` and `rmdir` waits for its commit | 1,244 commits. The deletion took 3.7 s, and 0.2 s with the former setting `unowned_write_back` | None. Only an owned tree can return earlier without the loss that 0.4.0 fixed |
| `tar` as root calls `fchown` and `fchmod`, and each waited for a commit | 3 commits per file | A `chown` to the present owners, under a lease, joins the data: 2 commits |
| The assembler reads its output through `O_RDWR`, which leases the file's data | 2 commits and a query per object, of which the release delays no call | In an owned tree, the lease is [logged](tool-latency.md#the-assemblers-data-lease) |

With its defaults on an idle VM, in three alternating runs against commit `50c3cfaa`, the job took 15.5 s (15.1-15.7) instead of 17.2 s (17.1-18.4), nearly all
in the `tar` step: 4.7 s instead of 6.4 s. **That misses the 10.6 s of 0.3.0.** Its 4,000 serial commits in `tar` and 3,000 in `rm` take 1.1 ms each.
In the same runs, none of these got worse beyond its range: creates of one thread (410 per second, against 438) and of 64 threads (3,791 and 3,682),
and warm reads of one thread (15,127 and 15,326) and of 64 (191,843 and 184,081).
