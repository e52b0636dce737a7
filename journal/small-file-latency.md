# The cost of one small file

## Problem

The aim was 9,600 durable 16 KiB creates per second with 64 threads on 4 mounts and 4 directories, and 380
with one thread. **Neither was reached on one machine**: 16 cores of an idle VM give 4,400 to 5,100 and 295
to 378. All figures are for `local up` with its defaults, so 15 processes share those cores and one disk.
Directories are shared, without exclusive leases.

## Roofline

| Per create, write, fsync and close | Needed | Measured, 1 thread | Measured, 64 threads |
|---|---|---|---|
| FUSE requests | LOOKUP, CREATE, WRITE, FSYNC, FLUSH, RELEASE | 6 on Linux 7.3; 7 on 6.18 | One more: GETATTR of the new file |
| Client round trips, in sequence | Create, fragments, commit; a lookup without a lease | 3 | 4.2 |
| Raft round trips | 2 commits to 2 followers, none for the commit index | 4.2 | 2.3 |
| Syncs | 3 in sequence, each on 3 nodes | 9.2 | 2.8 |
| Context switches, without the caller's | About 50: 6 FUSE, 18 sockets, 9 log threads, 2 per sync | 70 | 27 |
| Copies of the data | FUSE, batch; per fragment 2 in TLS, 2 in the socket, 1 into the page cache | Not counted | |
| Bytes written to disk | 49 KiB and the log entries | 202 KiB | 120 KiB, with zero-filling |

A sync of written blocks takes 0.2 ms alone, and 0.5 to 0.6 ms among 11 writers. A loopback round trip takes
0.1 ms. So **one thread** needs at least 3 syncs, 5 round trips and 5 synchronous FUSE requests: 1.6 ms, or
620 per second. A run at 3.5 ms spent 0.92 ms on each of the two mutations (0.38 of it in the log's batch),
0.95 ms on the fragments (0.62 in the store) and 0.68 ms in FUSE.

**With 64 threads the kernel limits the concurrency to 16.** It holds a directory's lock exclusively from the
LOOKUP to the reply to CREATE, and there are 4 directories on each of 4 mounts. The rate is 16 divided by that
time: at best 16 / 0.75 ms, or 21,000 per second, and 16 / 3.4 ms as measured. Unlink is bounded in the same way
(6,500 per second), and write-then-rename holds the lock twice, for three lookups and two mutations (2,400).
More mounts or directories raise this limit.

What stretches the time under the lock is CPU time, not the disk: on tmpfs the rate rose only from 4,200 to
4,860. A create costs 2.0 to 2.3 ms of CPU, which caps 16 cores at 7,000 to 8,000 per second. In a run at 2.45 ms:

| FUSE threads | Mount workers | Metadata workers and appliers | Raft log | Storage workers | Storage log |
|---|---|---|---|---|---|
| 0.63 ms | 0.38 ms | 0.63 ms | 0.17 ms | 0.23 ms | 0.38 ms |

The profile is 61% kernel, with 27% in wake-ups and switches and 7% in copies into new page cache. In user
space no function exceeds 2.5%, and TLS is 3%. Even the libc wrappers of `read` and `fdatasync` have samples,
which points to cold caches: reading 200 scattered cache lines takes 1 us in a loop and 10 us after a sleep of
0.5 ms on this VM. The VM has no performance counters to confirm it. Each hop costs 60 to 150 us however
little it does, so only fewer hops help.

## Changes

| Change | Gain by itself | Kept |
|---|---|---|
| Short tasks run where they are woken | See [threading.md](threading.md) | Yes |
| The GETATTR inside `open(O_CREAT)` is answered from the open file | `GetInodes` per create from 1.2 to 0.1. On a loaded VM, 64 threads: 2042, 1692, 2042 to 2355, 2149, 1908 per s; switches 58, 58, 57 to 55, 54, 54 | Yes |

The following ran alternately on the idle VM, three times for 2 s, with thin LTO.

| Variant | 1 thread, per s | 64 threads, per s | CPU per create at 64 threads, ms |
|---|---|---|---|
| **As kept** | 378, 339, 295 | 5095, 4595, 4359 | 1.96, 2.10, 2.31 |
| No zero-filled segments ([segment-log.md](segment-log.md)) | 320, 293, 255 | 4409, 4275, 4311 | 2.18, 2.25, 2.20 |
| Fat LTO, one code generation unit | 372, 337, 349 | 5144, 4899, 4519 | 1.87, 1.94, 2.17 |
| Appends go at once only to a quorum, and to the other follower after 5 ms | 366, 386, 331 | 4599, 4709, 4546 | 2.09, 2.07, 2.08 |
| A busy storage node waits 1 ms before its next batch | 338, 315, 361 | 4705, 4779, 4891 | 2.12, 2.09, 2.00 |

Zero-filling is worth 14% for one thread. None of the last three leaves the range of the first row by much, so
none was kept: fat LTO saves 6% of the CPU time but takes 220 s to build on 32 cores, the delayed append makes
every commit wait 5 ms when the leader's disk is slow, and the batch delay only helps nodes that share a disk.
The last two together, with longer delays and 4 FUSE threads, gave 5,041 per second in one run.

Also without a gain:

- Raft requests in flight, in interleaved slices: 2, 4 and 16 gave 4,263, 4,332 and 4,234 per second. The limit is
  now 2, which takes 2.45 instead of 2.73 ms of CPU time per create. On an idle VM, six alternating runs gave medians of 3,745
  with 2 and 3,758 with 4.
- Smaller code. Fat LTO with one code generation unit, also with `opt-level = "s"` (11 MB of code instead of 19),
  gave 0.99 to 1.02 times the rate in seven interleaved slices. Huge pages for the code or the heap gave no gain either.
- `O_DIRECT`, in a loop of 16 KiB writes and syncs on written blocks: 222 against 212 us alone, and 534 against
  589 us among 11 writers. Appending takes 356 and 1,148 us.
- Huge pages do not shorten the cold reads above (10.6 and 12.9 against 9.7 and 10.6 us).

No single part is large. Callgrind counts about 1.2 million instructions per create in all processes, which would take
a twentieth of the measured CPU time if they ran from warm caches. With 64 threads on 32 cores, moving only the storage
nodes to tmpfs gains 14%, and only the metadata nodes 19%. Of 3.1 ms under the lock, the LOOKUP takes 0.5 ms, the follower's
log 1.3 ms (the rest of one sync and a whole one), and the other hops 1.3 ms. Three nodes that sync at once on this disk need
0.45 to 0.55 ms, with or without `O_DIRECT`, since `fdatasync` writes the data and the inode and then flushes.

Not built: the lookup before a create is a round trip under the directory lock, but a LOOKUP does not say that a
CREATE follows. Answering CREATE before its entry is committed would break `O_EXCL` across a failover.

## The stall at the start of a storm

An open-loop run with a paused storage node had a p99 of 600 ms. The wrong guess was slow hedging: the log
showed the node avoided after 70 ms, and the timeline put the stall in the first second, before the pause. Mounts
that start to write into a new directory together all get its lease, and then wait 300 ms for each other's
cached names ([directory-lock.md](directory-lock.md)). Now a lease gives no timeouts in its first 100 ms to
names that are probably being changed. The longest operation in ms, in alternating runs of 1 s on the loaded VM:

| | Before | After |
|---|---|---|
| Create, closed loop | 91, 413, 91 | 117, 83, 100 |
| Create, 1,000 per s | 36, 49, 18, 17, 311, 19 | 37, 34, 24, 19, 23, 27 |
| Write-then-rename | 413, 443, 772 | 471, 141, 207 |
| Unlink after other mounts have read | 80, 78, 141 | 170, 422, 87 |

It is a partial fix. Write-then-rename still had a stall of 375 to 490 ms in the first second of three of four
longer runs, and unlink gained nothing. [directory-lock.md](directory-lock.md#the-remaining-stalls-traced) has the causes.

## A storage node fails

One run each on the idle VM, 64 threads in a closed loop for 3 s, with the signal in the middle.

| | Per s | p99, ms | Longest create, ms |
|---|---|---|---|
| No fault, then SIGKILL | 4598, 4432 | 33.8, 32.4 | 64, 65 |
| No fault, then SIGSTOP | 4154, 4503 | 40.4, 32.1 | 61, 64 |

In an open loop at 800 per second on the loaded VM, p99 was 41 ms with a kill and 28 ms with a pause, against
31 to 57 ms in four runs without a fault. The longest creates took 44 and 33 ms. With 6 nodes at 1,500 per
second, the longest create in the second of the pause took 37, 28 and 31 ms.

## Untar

A file of git's source costs 9.3 FUSE requests, 2.3 log entries, 1.9 fragment writes and 8.9 syncs, in 3
sequential steps. The change of threading took it from 129 to 63 context switches. It took 22 s before and 28 s
after, in single runs half an hour apart on the loaded VM, which says nothing about the change. One run on 32
idle cores, before the change, took 12.3 s.

Not built: committing files of up to 32 KiB inline and moving them to stripes later. It would save one of three sequential
syncs, but the later commit would revoke the leases of the mounts that have just read those files.
