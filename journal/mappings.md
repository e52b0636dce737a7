# Mappings and the calls that bypass them

## Problem

The kernel tells a FUSE server neither about `mmap` nor about a store, and writes a dirty page back whole.

- `cp` of a sized file with a store in its mapping gave zeros: `SEEK_DATA` and `st_blocks` knew only written data.
- A `pwrite` through `O_WRONLY`, which is direct, lost 150 of 31,733 writes to another process's mapping. The page was
  loaded after the kernel had dropped it and before the mount had the new bytes, and was then written back.
- After a lock, `sendfile` copied 5,000 of 25,000 bytes, since `splice` ends at the kernel's cached size.

## Direct writes

| Option | Result |
|---|---|
| Use direct I/O only while no handle can be mapped | Impossible: the mode is fixed at the open, and the mapping can come later |
| Send all writes through the page cache | Not built. It doubles the CPU time of a stream ([fuse-requests.md](fuse-requests.md)), and appends and holes have the same race |
| Hold READs during the write | Deadlocks by design: the invalidation needs the page lock that the READ holds |
| Omit the written bytes from write-backs until the pages are dropped | Chosen. A page that is loaded again is exempt, so a store that answers the write is kept |

A stream without readers pays one uncontended lock per write. 512 MiB took 1.00-1.10 s of the mount's CPU before and
1.00-1.07 s after, with the same number of requests.

## Finding dirty pages

The only notification that writes pages back also drops them.

| Option | Result |
|---|---|
| Report a file with an `O_RDWR` handle as dense | Not built. It hides real holes, and leaves mtime to change at `close` |
| Call `sync_file_range` or `cachestat` on the mount's own file | Not built. A killed mount would wait for its own FLUSH forever. A helper process would avoid that |
| Stop after some write-backs that found nothing | Not built. A later store would be missed |
| Drop the holes for LSEEK, and all pages for `stat` | Chosen |

The cost falls on files that are open with `O_RDWR` and get a `stat`. A loop of `fstat` and a cached 4 KiB `pread` went from
5 us to 0.5-1.0 ms per round on a loaded machine. A build of git sent 10,500-11,800 requests to the cluster instead of
6,800-7,600, mostly fragment reads, for 6.3-7.0 s of the mounts' CPU against 6.2-6.3 s. The linker, which reads its output back,
is the likely cause: a small link showed the extra reads, and the compiler and `ar` showed none.

## Two mounts in one page

Two mounts that each filled one half of a mapped 300 MiB file lost 123 or 3,973 bytes of the page at the boundary, in 3
of 3 runs. `fuse_page_mkwrite` sends no request, so only a copy of the page shows which bytes were stored.

| Option | Result |
|---|---|
| Always commit only the differing runs | Not built. Random data equals its base in one byte of 256, which makes 16 extents per page |
| Keep no copies, and refuse a page whose range has a newer version | Not built. Compaction raises versions, and a file with few extents has only one, so writers of separate pages would be refused |
| Drop the kernel's pages when their copies are evicted | Not built. It would limit the page cache of a linker or a database to the size of the copies |
| Commit the page whole on the condition that its range is unchanged, and merge after a refusal | Chosen. Up to 1,024 runs become plain writes, so a busy neighbor cannot starve them |

An evicted copy leaves a hash, which tells a real conflict from a newer version with the same bytes. That of a page of zeros
stands for its copy. The 300 MiB run at first failed with `EIO`: the short write-back of the file's last page discarded its
hash, and that page was dirtied again. It now loses nothing in 6 of 6 runs.

## Wrong guesses

- **A store of zero bytes can raise the kernel's size.** `fuse_write_update_attr` ignores it.
- **Storing the last byte is harmless if its page is dropped afterwards.** It overwrote a concurrent store, and the drop
  then wrote the page back. `fuse_notify_store` raises the size before it copies, so the mount now passes an unreadable address.
- **A reply with a size gives the kernel that size.** It ignores a reply that any notification has overtaken, and our own
  write-back is such a notification. The mount now keeps a lower bound, and skips the write-back when permissions have changed.
- **`RWF_NOAPPEND` can be recognized by its offset.** An append with a stale size looks the same, and would overwrite data.

## What the differential test found

Besides the cases above, `fallocate` with `KEEP_SIZE` left the times alone. Its other findings are in [times.md](times.md).
