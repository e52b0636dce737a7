# Open files and the writes of other mounts

## Problem

The kernel answered reads of an open descriptor from its pages until the next open or lock. An HDF5 SWMR reader saw 1 of
100 rows, and `copy_file_range` returned 0 for 6 s and longer after another mount had appended. The reader now sees all 100.

## Options

| Option | Result |
|---|---|
| Drop the pages before a revocation is acknowledged | Not built. That waits for page locks, and a file that is being written has no lease, so the next read would cache its pages unguarded |
| Direct I/O for all descriptors | Not built. It gives up the page cache |
| `AUTO_INVAL_DATA` alone | Not enough: the kernel compares only the size and the mtime, which a writer can restore |
| `AUTO_INVAL_DATA`, and the mount compares data versions in the GETATTR | Chosen |

In a busy directory, or for an unlinked file, that GETATTR would cost a round trip per `read`. After 8 queries without a
change, the file gets a lease of its own data. In the simulator, 200 reads then send fewer than 50 queries.

`generic_copy_file_checks`, `filemap_splice_read` and page faults use the cached size and pages without any request. A
timer checks the open files every 500 ms, which sends nothing under a lease.

## Costs

Microseconds per call on a cached 8 MiB file, in 3 alternating runs on a loaded machine. 0.2.0 was a release build and the
new version an optimized development build, so the difference is an upper bound.

| 4 KiB calls | 0.2.0 | Now |
|---|---|---|
| `pread` with `O_RDONLY` | 1.2-1.9 | 2.0-2.6 |
| `pread` with `O_RDWR` | 1.2-2.1 | 39-45 |
| `pwrite` and `pread` with `O_RDWR` | 17-45 | 118-139 |

A file that is open with `O_RDWR` has no attribute timeout, so that `stat` shows [stores to a mapping](mappings.md). The
kernel has one timeout for `stat` and `read`, so each read of such a file now costs a request. The kernel would also drop
all pages after each own write, because the mtime has changed; the reply for a read therefore repeats the previous mtime.
