# Requests per file operation

## Problem

Each FUSE request costs two thread wake-ups, so their number bounds the speed of a build. Counts below
come from fuser's debug log on Linux 7.3.

## Direct I/O for write-only handles: adopted

The same writes through `O_WRONLY` (direct) and `O_RDWR` (page cache), alternated three times in a
development build. The machine was heavily loaded, so these are CPU times, of the writer plus the FUSE
threads.

| Writes | Direct: requests, CPU | Page cache: requests, CPU |
|---|---|---|
| 3,000 of 10,000 bytes | 3,004, 52-56 ms | 5,992, 94-103 ms |
| 96 of 1 MiB | 196-198, 49-75 ms | 100, 94-108 ms |

The page cache splits a write at its first partial page. Direct I/O splits a 1 MiB write whose buffer
is not page-aligned, and is cheaper all the same. The cost is that the first read of such a file on the
writing mount misses the page cache; that was not measured. Appends need direct I/O in any case, since
a split append is not atomic between mounts.

## `ATOMIC_O_TRUNC`: removed

It saves one SETATTR when an existing file is rewritten. pjdfstest's `open::etxtbsy` failed with it:
for `O_RDONLY | O_TRUNC` the kernel sends OPEN before it checks that the file is not being executed, so
the mount truncated a running program.

## FLUSH for every read-only handle: adopted

POSIX releases a process's locks at the `close` of any descriptor, and only FLUSH reports that `close`.
`NOFLUSH` is fixed at the open, before a later lock is known. RELEASE is no substitute: it names no lock
owner, can come from another process that inherited the descriptor, and can arrive after the next lock,
so it would release locks that must stay. At first FLUSH was an option, `--strict-locks`. Without it a lock is only held too long, which is the
safe direction, and a warm open, read and close waits for one request instead of two.

That default still left a wrong answer, so the adapter then compared descriptor tables in `/proc`
(`descriptors.rs`), which costs nothing until a file with a read-only handle gets a range lock.

| Idea | Result |
|---|---|
| Release the opener's locks at RELEASE | Not built, for the three reasons above; each releases a lock too early |
| Let `locks_remove_posix` send an unlock | Impossible: it returns early while the inode has no lock in the kernel's own list, and `fuse_setlk` drops unlocks at close (6.1) |
| List the locker's descriptors while its `fcntl` waits | Built, and later removed. It covers inherited descriptors, and a `close` before the lock is not in the list |

FUSE sends an open file description lock exactly like a POSIX lock, and no `close` of another descriptor may
release it. Only `/proc/TID/syscall` tells them apart. A reopen can reuse the descriptor's number, so OPEN checks first.
Alternated three times from Python, a warm open, read and close took 128-134 us before and 131-135 us after, and a
warm `stat` 3.3-3.9 us and 3.5-3.8 us.

Three cases remained. A descriptor of another bind mount was missed because `fdinfo` has only the mount id, so the
device was compared. A mount that may not trace other processes asked for FLUSH for every handle by itself.

The third, the `close` of a copy made after the lock, has no fix but FLUSH. `fuse_flush` returns at once for `NOFLUSH`,
and RELEASE follows only the last copy. The descriptor table is the same before `dup` and after `close`, so a check at
a conflict finds nothing either. Linux 7.3 no longer drops unlocks at close, but the kernel's own list stays empty.

| Release build, one mount each, alternating runs | `NOFLUSH` | FLUSH for every handle |
|---|---|---|
| No-op `make -j16` of git, s | 0.68, 0.55, 0.64, 0.60 | 0.77, 0.62, 0.66, 0.69 |
| `make -j16` of git, s | 12.3, 10.5, 11.4 | 12.7, 10.8, 13.2 |
| Warm `cat` of its 852 C files, ms | 70, 54, 62, 52 | 93, 85, 111, 81 |
| Warm reads/s, 1 thread | 25.0k, 26.0k, 24.7k | 13.4k, 15.9k, 15.4k |
| Warm reads/s, 16 threads | 142k, 131k, 101k | 89k, 72k, 60k |

That is 11% of a no-op build and 40% of the warm reads, for a case in which a lock is held until the original
descriptor is closed. That is still a wrong result, so every handle now gets FLUSH, and the `/proc` code is gone.
`--skip-read-only-flush` gives the speed of `NOFLUSH` to mounts whose programs do not unlock through a second descriptor.
On a quiet machine with 64 threads, FLUSH later cost 30% of the warm reads and nothing measurable in a build ([figures](first-release-performance.md#results)).

## Direct writes on older kernels

`fuse_direct_write_iter` of 6.1 drops no page before or after a write. The adapter dropped them in the
background after the reply, so `cat log; echo x >>log; cat log` could read the old page. The existing test with
concurrent readers passed on 6.1 all the same, because open readers already caused a synchronous drop;
`direct_writes_replace_cached_pages` failed there at its append. The drop now precedes the reply.
Write-only handles stay on the page cache there: the drop would write a dirty mapped page over the new bytes.

## Cached listings: not built

`FOPEN_CACHE_DIR` would cut a repeated listing from five requests to two. But a listing that the kernel
serves from its cache sends no READDIRPLUS, which is what renews about 200 names in one request. After
the entries time out, `git status` or `find` would send one LOOKUP per file. This is reasoning from the
kernel source, not a measurement.

## A table of the kernel's inodes: not needed

Inode ids are never reused, so FORGET frees nothing. Without lookup counts the adapter's memory does
not depend on how many inodes the kernel holds, and a reply takes no per-inode lock.
