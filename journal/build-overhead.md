# Where a build loses time

Wall times are from otherwise idle VMs with 32 cores and Linux 6.18, with [previews](previews.md). Waits are from the kernel's FUSE tracepoints.

| Seconds | Loopback | 1 ms | ext4 |
|---|---|---|---|
| `make` in a fresh clone of Linux | 7.4, 7.0, 7.6 | 8.1, 8.7, 8.0 | 3.4 to 4.1 |
| `bench job`, cold build | 2.11, 2.25, 2.32 | 2.57, 2.58 | 1.22 to 1.43 |
| git's `make`, imported tree (this and the next rows: one run, on a busy host) | 15.1 | 15.1 | 12.1, 11.7 |
| First `git status`; the second | 1.53; 0.10 | 1.89; 0.08 | 0.20 to 0.35; 0.02 |
| Python imports 200 modules | 0.63 | 0.74 | 0.29 to 0.33 |
| googletest: `cmake`; `ninja` | 3.6; 6.6 | 3.3; 6.0 | 2.3 to 2.5; 5.3 to 6.6 |
| `cargo build`; after an edit | 6.9; 0.63 | 6.7; 0.89 | 4.3 to 5.7; 0.3 |
| Cold `du` of Linux's names (0.1.0: 5.3, 4.7, 5.4) | 2.95, 2.86, 2.97 | | 0.3 |

## Bottlenecks

| Work | Requests | Roofline |
|---|---|---|
| Linux's `make` | 56,000 that wait, of which 34,000 are OPEN and FLUSH; about 350 commits, mostly serial | Estimate: ext4 plus 20,000 serial requests of 25 us and the commits of 2 ms, or 4.9 s |
| Cold build | Per compile 71 that wait (25 LOOKUP, 27 OPEN and FLUSH) and 1.6 commits: 10 ms against 40 ms of CPU time | 1.25x from the waits. The other 0.4 s are not in any request and are unexplained |
| First `git status` | OPEN, READ and FLUSH for each of 4,340 files, since the inode numbers differ from the index | ext4 plus 13,000 requests of 25 us, or 0.6 s |
| `du` | 3 per directory; the kernel instantiates 86,000 inodes | The warm `du`, 1.3 s: 4 times 0.1.0 |
| `tree remove` | 69 to 104 ms after the Linux job, and 340 ms for a tree that the mount had created, while the command looked the name up afterwards | 30 ms were measured before that lookup, in which the kernel drops the cached names |

With the disk cache, the Linux job fetched 1,204 fragments, and 4 in a new clone after a restart of the cluster.

## Cold reads in shared directories

Each of four mounts read a quarter of a directory's files and prefetched all of them, one request each.

| Change | Before | After |
|---|---|---|
| Prefetch only the files of the writers that have had a miss, up to 3 writers: fragment reads per file | 2.95 | 1.01 |
| A directory's lease ends its hot period | A GETATTR per path walk for 400 ms | Not measured alone |

With both, 64 threads read 30.3k, 44.1k and 43.8k files per second, against 35.7k, 39.4k and 33.6k for 0.1.0 in alternating runs. At 1 ms: 15.0k and 20.1k against 15.9k.
A run lasts 0.3 s, so the first 100 ms without leases decide much of it.

## Scheduling: a wrong guess

With real-time priority on a busy machine, the cold build took 1.33x. The guess was that a woken compiler preempts the only FUSE reader. But on the idle VM:

| Ratio to ext4, two runs each | Cold build | Open and close with computation between them, us |
|---|---|---|
| Default | 1.68, 1.63 | 134 |
| Readers with `SCHED_FIFO` | 1.51, 1.57 | 119 |
| All threads of the cluster real-time | 1.55, 1.48 | 104 |
| Readers with a slice of 100 us | 1.59, 1.64 | 114 |
| At least 4 readers; 16 | 1.69, 1.49; 1.51, 1.54 | 207; 200 |
| `--fuse-poll 2ms` | 1.69, 1.65 | 50 |

None reaches 1.4x, so none was adopted. The busy machine had slowed the reference. A longer poll for a lone caller would save about 80 us per file
in serial phases, for a busy core; it was not built.

## git's make

One cold `make -j16` of an imported tree sent 112,632 FUSE requests and left 1,203 new names. At 25 us per request and one commit of 2 ms per name,
spread over 16 jobs, that adds 0.33 s to ext4's 10.9 s: an estimated 1.03x. We measured 1.18x. We have not traced the serial phases or the linker's writes.
