# Reading a clone without materializing it

[Tree leases](tree-leases.md) have replaced this mechanism.

`make` in a fresh clone of built Linux took 8.5 s, against 4.2 s on ext4. The kernel's FUSE tracepoints showed one serial phase of 3 s: `make` checks a
`Kconfig` in each of 1,400 directories. Each lookup logged its whole directory on three replicas, and `tree remove` then had to delete all of that.

## Options

| Option | Result |
|---|---|
| A deeper prefetch | Not built. It would log all 86,000 inodes, which raises the metadata CPU time of each job |
| Log only the name that is looked up | Not built. 2,800 serial commits take longer than the 3 s |
| One lease for a lazy tree, which the client reads from the image | Not built. Each open would revoke it, and the kernel's names with it |
| **The leader answers `ReadTree` from the image** | Chosen. The client's cache and its leases stay as they were |
| Keep opened files as previews too | Not built. A pin, a lock and an atime need a record, and a removed tree would have to keep its lazy directories |

Ids are reserved in post-order, so the first `ImageSource` key after an absent id is its lazy ancestor. A flag bit keeps that scan away from other ids.
A clone of Linux thus uses the numbers of 1.4 s. Reservations stop 2^39 numbers ahead of the time, so a [new timeline](ids-after-rollback.md) still skips them all.

## Each change's gain

A local cluster on tmpfs, with real-time priority on a machine at a load of 150 to 230. Single runs; the counts are the better evidence.

| The 1,400 `stat` calls in a fresh clone | Seconds | Metadata CPU, s | `ReadTree` | Lease requests |
|---|---|---|---|---|
| Before | 3.1 | 7.4 | 1,388 | 1,282 |
| Previews, read with their descendants | 0.97, 0.89, 0.72 | 1.1 to 1.5 | 1,132 to 1,355 | 236 to 395 |
| Free window accumulates to 512 entries before a request | 0.76, 0.59 | 0.7 to 0.9 | 216 to 291 | 172 to 265 |

The roofline is its 2,970 LOOKUP requests, about 0.15 s. The rest is the transfer of the 4,100 to 4,300 listings that are read ahead.

| Other change | Before | After |
|---|---|---|
| A listing no longer suspends the prefetch for lookups: `Lookup` requests of the whole `make` | 855, 879 | 6 to 156 |
| Written files stay in memory up to 4 MiB, not 256 KiB: fragment reads of a second `make` | 699, 752 | 56 |
| Neighbors of a fully read directory are prefetched: READ waits of a first `git status`, the second run with a disk cache | 416 ms | 302 ms, and the same wall time |

The cost is one wait per directory in which a file is opened: 80 ms of a cold Python start with 200 modules.
`diff -r` of a fresh clone with 17,300 files took 4.5 to 4.8 s instead of 3.7 to 3.9 s. Materializing the neighbors of a directory at its first open gave 4.4 to 4.6 s, and was dropped.
Now a walk that opens most files has `ReadTree` materialize: 4.3, 3.7 and 3.6 s against 3.3 to 3.7 s before previews, and a first `git status` 1.2 s against 1.3 to 1.4 s.

## Mistakes

- The first version gained nothing in `make` itself, which lists a directory before its lookups.
- The simulator's namespace check assumed that a listing stores its inodes. It now requests each listed id first, which also proves that each preview can be stored.
