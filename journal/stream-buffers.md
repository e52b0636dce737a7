# CPU cost of the client's write path

All figures are from a 32-core machine with a load average of 60 to 140. CPU time and context switches
are meaningful there; throughput and latency are only lower bounds.

## Large writes: page faults

A profile of one mount writing 1 GiB showed 18% of its samples in the kernel's zeroing of new pages,
against 10% in TLS encryption and 5% in parity and checksums together. Three quarters of the faults hit
the FUSE thread, which the application waits for.

The guess had been that mimalloc would reuse 4 MiB buffers. It did not: they are allocated on any of 16
FUSE threads and freed on a runtime thread. Batches and parity now come from pools.

| Three alternating runs | MiB/s | CPU seconds per GiB | Peak memory, MiB |
|---|---|---|---|
| Allocator | 527, 665, 645 | 2.15, 1.69, 1.82 | 203, 212, 210 |
| Pools | 647, 694, 648 | 1.78, 1.59, 1.78 | 188, 184, 189 |

The gain is 2 to 17% of the CPU time, mostly less than the profile suggested.
A byte is now copied once into its batch, and data fragments are slices of the batch.

## Small files: thread wake-ups

For 16 KiB files the largest item in the profile was `futex`. The first write spawned the file's commit
task, and `close` spawned the upload and woke the commit task, which then only waited for the upload.

Now the commit task starts when a batch is ready, and the closing thread encodes and sends an upload of
up to 64 KiB itself. Context switches of the mount per file fell from 21.4, 21.0 and 21.2 to 18.3, 18.5
and 18.2. The change in latency was within the noise of the machine.

## What limits streams

In one further run a single stream wrote 418 MiB/s (627 with parity) and was read from another mount at
716 MiB/s. Fragment writes took 31 ms on average, and `dd` with `fdatasync` reached 380 MiB/s on the
same shared disk seconds later, so the disk was the limit. The distance to the FUSE limit has to be
measured on an idle machine. A file keeps at most 32 MiB in flight, which at 2 GB/s requires an upload
and a commit within 16 ms: `MAX_CONCURRENT_LARGE_UPLOADS` and the file's share of the write buffer are
the first values to try there. Neither mattered: see [streams.md](streams.md).
