# One process that changes files

## Problem

`tar x` took 2.6 to 2.8 ms per file for two commits, as long as on MooseFS, which does not sync. The target is half of that.

## Timeline

One `O_EXCL` create from `perf record` of system calls and wake-ups, on a loaded VM with real-time priority. The second column is a
`close` of 6 KiB after the change. Each is one typical commit, in microseconds.

| Step | Sleeping threads | Polling threads |
|---|---|---|
| Mount: request to `writev`, with TLS | 62 | 29 |
| TCP, and the wake-up of the leader | 87 | 14 |
| Leader: execution, and waking its log thread | 176 | 46 |
| TCP, and the wake-up of a follower | 81 | 21 |
| Follower: Raft, the wake-up of its log thread, `pwritev` | 183 | 78 |
| `fdatasync` | 209 | 297 |
| Acknowledgement, and the wake-up of the leader | 141 | 39 |
| Leader: applying | 76 | 16 |
| TCP, and the wake-up of the mount | 73 | 13 |
| Mount: cache, reply | 98 | 25 |
| Wake-ups of the caller and, for its next request, of the FUSE reader | 172 | 39 |
| **Without the sync** | **1,149** | **320** |

There is no batching timer, no third entry per file and no file system journal commit, since the log's blocks are already written.
A wake-up costs 60 to 80 us, and the same code then runs three to four times as long as on a thread that has not slept.

## Polling

[An earlier attempt](threading.md) lost time with several workers. Tokio's `yield_now` makes a worker search for tasks, and the end of each
search wakes another worker. So the worker now polls Tokio's epoll descriptor, and returns to Tokio only for an event.

| Median us per file, interleaved slices on the loaded VM | Sleeping | Polling | Polling, one worker |
|---|---|---|---|
| With `yield_now` | 3,407 | 3,360 | 2,038 |
| On the descriptor, two runs | 3,346; 3,493 | 2,434; 2,371 | 2,074; 2,104 |

A process polls only while four of five commits are alone and within 5 ms of each other, and half of the machine's cores are idle.

All further figures are from an idle 32-core VM with Linux 6.18, in alternating runs with thin LTO. The tree has the names and sizes of
Linux's `drivers/usb` (871 entries). CPU times are those of the whole cluster.

| | `--busy-poll 0s` | Default |
|---|---|---|
| untar, us per entry | 2598, 2899, 3183 | 1986, 2306, 2150 |
| **Its CPU time, s** | 2.9, 3.2, 3.5 | **12.0, 14.0, 13.3** |
| Creates per s, 1 thread | 419, 394, 387 | 610, 508, 517 |
| 4 threads | 700, 812, 806 | 1019, 857, 955 |
| 64 threads | 5042, 5834, 5541 | 5340, 5237, 5259 |
| Their CPU time, s | 18.8, 19.3, 19.2 | 18.8, 19.6, 19.3 |
| CPU time of 2 idle seconds, ms | 110, 140, 150 | 120, 160, 130 |
| untar on 2 cores, where nothing polls | 2590, 2161, 2224 | 2510, 2766, 2289 |
| untar on 8 cores | 2287, 2185, 2285 | 2470, 2757, 2102 |

So a quarter of the time costs four times the CPU time, on cores that were idle. It was the default of 0.2.0, because a job waits for the wall time.
That was a wrong guess: a farm pays for the CPU time of its build machines, and each of the mounts on one machine took the same cores for idle. It is now off,
and `--busy-poll 5ms` turns it on. Since 0.5.0, [one thread of a metadata node](commit-latency.md) polls by default.

## The other changes, each by itself

| Change | Without | With |
|---|---|---|
| A recursive command gets write leases 100 ms after another mount's change, instead of 4 s. `chown -R` of a fresh tree, us per entry, on two VMs | 861, 1100 | 137, 149, 147 |
| The same for `rm -rf`, together with polling after FORGET | 873, 902 | 222, 231, 232 |
| Polling, for these two | 147; 231 | 106; 167 |
| The FUSE reader invalidates pages itself. Median us per SQLite select, interleaved on the loaded VM | 426 | 246 |

[streams.md](streams.md#why-7573d55-wrote-one-stream-faster) has the changes for streams.

## Results and rooflines

| us per entry; pip in ms | untar | `cp -a` | `git checkout` | `rsync -a` | `pip install` |
|---|---|---|---|---|---|
| Stripefold | 2003, 2033, 2031 | 1787, 1949, 2046 | 1853, 2095, 1881 | 3563, 3995, 3656 | 2077, 2306, 2113 |
| MooseFS | 2742, 2984, 2824 | 2302, 2524, 2533 | 2592, 2756, 2717 | 5397, 5469, 5539 | 3530, 3608, 3291 |

A FUSE request that does no work takes 35 us there, mostly to wake the caller's halted core. A quorum's sync takes 375 us, which is half of
what untar saves per entry on tmpfs. **Every target below is missed.**

| Median us per item | 0.1.0 | Now | Target | Roofline |
|---|---|---|---|---|
| untar | | 2,031 | 1,412 | 1,100 for 2 syncs and 10 requests; 1,660 with the 280 of each commit's messages |
| `chown -R` of a built git tree, 5,770 entries | 836, one run | 122 | 84 | 70 for 2 requests. Files with several links still take a commit each |
| `rm -rf` of it | 974, one run | 214 | 97 | 35 for 1 request on Linux 7.3, where the small tree took 79. On 6.18 probably 105, with a GETATTR and a GETXATTR of the directory; not counted there |
| SQLite select | 3,791 | 301 | 190 | 210 for 4 locks, a GETATTR and the READ of the page that [`fstat` drops](mappings.md#finding-dirty-pages) |
| WAL insert, `synchronous=full` | 10,551 | 1,271 | 528 | 690 for 9 requests and 1 sync; 970 with the messages |

At a round trip of 20 ms nothing polls, so the counts of round trips did not improve. Under load, untar took 3.6 instead of 3.15: 0.3 for the
3 ms of each commit beyond its messages, 0.04 for files over 64 KiB and 0.02 for the mount's first write.

## Wrong guesses

- **That a log batch which overlaps the next shows concurrency.** The slowest follower overlaps even for one client, stopped polling, and fell further behind. A batch of several entries is the signal now.
- **That reading `/proc/loadavg` every 10 ms is free.** It cost a busy machine 2 to 15% in four comparisons. It is read every 50 ms, and after the acknowledgements.
- **That `O_DIRECT` or a third replica that syncs later shortens the sync.** The quorum's median was 389 us buffered and 376 us direct, and 381 us with two writers.
- **That early replies help on loopback.** untar took 2.8 and 2.9 ms per file with them, and 2.6 ms without.
