# How many threads read FUSE requests

## Problem

A trace of one create showed 60 to 170 us from the kernel's wake-up to the reader's first instruction, and
100 us for a handler of a few thousand instructions. Each request ran on another of the 16 threads and another
core: the kernel wakes the reader that has slept longest. A build sends 59,000 requests that its callers wait for.

## Options

Warm open, read and close of 16 KiB, and 4 KiB writes to a file, on 4 mounts. Per second, medians of three or four
interleaved slices on a 32-core VM with Linux 7.3. Identical binaries differed by up to 7%.

| | Open, 1 thread | Write, 1 thread | Open, 16 threads | Open, 64 threads | CPU per open, 1 / 64 threads, us |
|---|---|---|---|---|---|
| 16 readers | 7.1k to 9.6k | 8.5k | 133k to 145k | 160k to 174k | 72 to 116 / 104 to 115 |
| One reader | 9.3k | 9.9k | | | 50 |
| 16 readers, one of which polls | 10.9k | 15.2k | | | 144 |
| Parking and polling; any backlog adds a reader | 28k | 29k | **48k** | **45k** | 38 / 99 |
| Parking and polling; no backlog adds a reader | 29k | 33k | 145k | 134k | 37 / 31 |
| A backlog of 4 adds a reader | 29k | | 187k | 326k | 38 / 52 |
| **A backlog of 16 adds a reader** | 26k | | 193k | 371k | 41 / 38 |

Parking and polling each gain little, and together a factor of 3. While other threads sleep in `read`, the caller
still pays for waking one of them, and that thread often wins the request.

The whole cluster and the load on 16 cores of an idle VM with Linux 6.18, in three alternating runs:

| | Before | Parking only (`--fuse-poll 0s`) | **Parking and polling** |
|---|---|---|---|
| Open, 1 thread | 20.0k, 15.6k, 16.7k | 10.3k, 12.0k, 10.0k | 31.9k, 27.2k, 30.6k |
| Open, 64 threads | 121k, 117k, 121k | 255k, 266k, 276k | 290k, 269k, 269k |
| Write, 1 thread | 23.9k, 25.8k, 25.7k | 29.4k, 40.3k, 12.2k | 28.8k, 27.4k, 27.1k |
| `make -j16` of git, s; local disk 10.9, 11.9, 10.5 | 12.8, 13.6, 13.5 | 14.7, 13.7, 12.5 | 12.2, 13.1, 13.1 |
| The mounts' CPU time in that build, s | 6.5, 6.6, 7.1 | 5.5, 5.1, 4.6 | 6.2, 6.4, 6.5 |
| On 2 cores: open, 1 thread | 12.7k, 14.4k, 16.1k | 10.7k, 11.7k, 14.1k | 39.1k, 28.2k, 38.3k |
| On 2 cores: open, 64 threads | 45.7k, 48.6k, 58.9k | 56.8k, 38.0k, 46.1k | 56.1k, 50.1k, 54.1k |

## Decision

Park and poll. The polling spends what the parking saves, so a build pays no more CPU time than before, and an idle
mount neither polls nor wakes. `fuser` has no call that reads one request, so a thread parks at the end of its handler.

## Wrong guesses

- **That a waiting request should add a reader at once.** The only working thread then spent its time in wake-ups,
  and the woken one parked again after one request.
- **That a second reader helps while `fsync` encodes and sends.** 4,782 against 4,726 creates per second.
- **That this would speed up durable creates.** They gain 0 to 6%, with 12% less CPU time: their time goes to
  round trips and syncs. Polling after a request that is still pending made them 3% slower.
