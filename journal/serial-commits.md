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

## Wrong guesses

- **That a log batch which overlaps the next shows concurrency.** The slowest follower overlaps even for one client, stopped polling, and fell further behind. A batch of several entries is the signal now.
- **That reading `/proc/loadavg` every 10 ms is free.** It cost a busy machine 2 to 15% in four comparisons. It is read every 50 ms, and after the acknowledgements.
- **That `O_DIRECT` or a third replica that syncs later shortens the sync.** The quorum's median was 389 us buffered and 376 us direct, and 381 us with two writers.
- **That early replies help on loopback.** untar took 2.8 and 2.9 ms per file with them, and 2.6 ms without.
