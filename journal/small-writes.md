# Small writes by a file's only user

## Problem

3,000 SQLite inserts without syncs took 40 times ext4's time, an HDF5 recording 12 times, and writes of 1,000 bytes through `O_RDWR` 23 times.

## Requests

| Work | FUSE requests | Those of a minimal FUSE server | Commits | Helper threads |
|---|---|---|---|---|
| 3,000 inserts, with `journal_mode=memory` and `synchronous=off` | 27,013 SETLK, 6,086 WRITE, 6,004 GETATTR | The same, but 3,002 GETXATTR in place of the GETATTR of each `read` | 9 | 3,003 before, 66 after |
| HDF5 with 2,000 flushes | 6,214 WRITE | The same | 11 | 0 |
| 10,000 writes of 1,000 bytes | 12,422 WRITE, since the kernel splits those that cross a page | The same | 5 | 0 |

So the cluster is not involved, and only SQLite had a cost beyond its requests. It calls `fstat` in each transaction. Any `O_RDWR` descriptor can be mapped, so that call
writes dirty pages back first. Each time a new thread opened the file by handle, searched `/proc` for a descriptor, and duplicated it.

## Options

| Option | Result |
|---|---|
| Skip the write-back unless `/proc` shows a mapping | Not built. A descriptor can pass to any process, so that would be a guess |
| `cachestat`, to see whether a page is dirty | It needs the same descriptor |
| Keep a duplicate in the mount's own descriptor table | A killed mount would wait for its own FLUSH while it keeps `/dev/fuse` open |
| **The helper stays for 50 ms and repeats its call** | Chosen. A FLUSH ends it and waits, as it did for any duplicate, so it starts only with the fourth write-back without a `close` |
| `WRITEBACK_CACHE`, which would remove the WRITE requests | The kernel then ignores the sizes in replies, so appends of other mounts would not show |

A helper cannot wake a task, because it lacks the runtime's descriptors. The handler therefore blocks for up to 500 µs, and then polls.

At a load average of 100 on 32 cores, the inserts fell from 21 to 25 s to 3.6 s, and the mount's CPU time from 4.9 to 1.1 s. The minimal server took 0.65 s.
A profile then had no large item except copies of futures, with 9 to 15% of the mount's samples.
