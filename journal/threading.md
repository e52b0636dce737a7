# Which thread runs a task

## Problem

One durable create by one thread caused 114 context switches in the servers and the mount. A Raft commit
went from the reactor to the log thread, back to a worker for the acknowledgement, to an apply thread, and to
a worker again for the reply. Tokio doubles such hand-offs: a worker that is woken from outside wakes a
second one to search for work, and so do two sockets that become readable together. Wake-ups and switches
were over a quarter of the samples in `perf`.

## Designs

1. **Hand-offs.** Every woken task goes to Tokio's pool, and each applier has a thread. `--always-hand-off`.
2. **Run where woken**, the default (`stripefold-platform/src/executor.rs`). A task that is woken by a task,
   a log thread or a FUSE thread runs on that thread next, once no lock is held. So the log thread sends the
   acknowledgement, and the thread that reads it applies the entry and replies. After 500 us the rest of the
   queue goes to the pool. A task with a poll of 500 us goes to the pool, or to its own thread, for its next
   16 polls, which keeps streams parallel and takes an applier with cache misses off the network threads.
3. **Design 2 with polling.** A thread polls for work before it sleeps. `--busy-poll 200us`.

Syncs stay on their own threads in all three. A stalled disk must not stop heartbeats and probes.

## Measurements

`stripefold bench run create` for 2 s on a new `local up` cluster with 4 mounts, release build without LTO.
CPU time and context switches are per create, summed over all 15 processes from `/proc/*/task/*/schedstat`.

Three alternating runs on 12 cores of a VM whose other cores ran at a load average above 100. The rates are
mostly noise there; the counts are not.

| | 1 thread: per s | CPU, ms | Switches | 64 threads: per s | CPU, ms | Switches |
|---|---|---|---|---|---|---|
| Hand-offs | 153, 138, 131 | 10.4, 11.3, 12.0 | 102, 102, 103 | 2355, 2149, 1908 | 3.2, 3.6, 4.0 | 55, 54, 54 |
| Run where woken, except appliers | 168, 135, 137 | 8.4, 9.8, 9.6 | 75, 78, 78 | 2401, 2085, 2053 | 3.1, 3.4, 3.5 | 40, 40, 42 |
| **Run where woken** | 170, 157, 129 | 7.8, 8.4, 9.7 | 64, 65, 68 | 2834, 2014, 1953 | 2.6, 3.4, 3.6 | 37, 41, 40 |
| The same with polling | 156, 167, 155 | 15.3, 14.4, 14.8 | 167, 182, 173 | 1945, 2104, 2092 | 4.2, 4.0, 3.9 | 100, 100, 103 |

On 16 cores of an otherwise idle VM, one run each and two of the default. The first row also lacks the
saved GETATTR of [small-file-latency.md](small-file-latency.md).

| | 1 thread: per s | CPU, ms | Switches | 64 threads: per s | CPU, ms | Switches |
|---|---|---|---|---|---|---|
| Hand-offs | 276 | 4.9 | 114 | 3504 | 3.3 | 52 |
| **Run where woken** | 282, 328 | 4.4, 3.7 | 71, 70 | 4257, 4189 | 2.4, 2.4 | 28, 28 |
| Except appliers | 283 | 4.5 | 84 | 4016 | 2.7 | 33 |
| Except on FUSE threads | 276 | 4.5 | 77 | 3852 | 2.7 | 33 |
| Both limits 200 us | 285 | 4.4 | 79 | 3806 | 2.9 | 37 |
| Both limits 2 ms | 270 | 4.5 | 71 | 4173 | 2.3 | 26 |
| With polling | 305 | 7.6 | 331 | 2541 | 3.9 | 76 |

Idle CPU of all 15 processes together, one run of 5 s on the loaded VM: 8.3% of a core with hand-offs, 6.6%
by default and 12.9% with polling. Streams do not suffer: in two alternating runs on tmpfs, 8 streams wrote
1,463 and 1,430 MiB/s with hand-offs against 1,584 and 1,769, and read 2,333 and 2,375 against 2,424 and 2,604.

## Decision

Run where woken. It saves a third of the switches and 4 to 26% of the CPU time. Its risk is that the
first slow poll of a task delays the thread that it borrowed, which `--always-hand-off` avoids. Polling
takes the cores that a compiler needs, so it is off. It was not measured on nodes with machines of their
own, where it should do best. FUSE threads have [their own design](fuse-readers.md), which does poll.

Design 3 has since been replaced by [polling between serial commits](serial-commits.md), which only metadata nodes do by default. They also [sync serial commits inline](commit-latency.md).

Metadata nodes have since stopped handing a task off after a [single long poll](commit-path.md#designs).

## Wrong guesses

- **That the switches were the latency.** Removing 43 of 114 barely changed one thread's rate on the idle
  VM. Many of them were not on the critical path, and the rest of a hop is slow for another reason: see
  [small-file-latency.md](small-file-latency.md).
- **That polling keeps the caches warm.** With one worker per process and 5 ms of polling, handlers took as long as
  after a sleep. One thread gained 12% for 8 times the CPU time, and 64 threads 27% for 1.4 times, on 32 cores.
- **That what helped the FUSE readers helps the sockets.** One thread for all sockets and timers, with the pool only for
  long polls, made 1.03 times the creates with 64 threads. Polling on that thread for 200 us, while such polls succeed,
  made 1.03 times too, and 1.06 with the log threads polling, for a fifth more CPU time (five interleaved slices). It was
  not kept. `--busy-poll 200us` with several workers is worse than none (0.83), because each yield wakes another worker.
- **Fewer threads.** One Tokio worker per process (4,073 per s) and one or two FUSE threads per mount (4,023
  and 4,139, with 19 and 23 switches) were no faster and used no less CPU time.
- **Timers.** A timeout that is earlier than all others wakes Tokio's reactor, as `strace` shows. An 8 ms
  tick that is always earlier changed the switches from 72 to 71, and was removed.
- **Preemption makes short polls look long.** Requiring two long polls, with a limit of 1 ms, saved one
  switch of 27 in three runs and no time.
