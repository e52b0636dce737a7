# Writes through the page cache tore appends and left stale pages

Found by independent tests of the mount, run by models. With `O_RDWR` and `O_APPEND` from `fcntl`, as `fdopen` sets it, the
records of two mounts were torn. By reading, a stale partial page could also outlast the reply to a cached write.

**Cause.** The mode of a descriptor is fixed at the open, and `O_RDWR` used the page cache. That splits a write at a page
that is not loaded, and keeps this page locked until the reply, so the mount waited only 100 ms for its invalidation.

**Fix.** Every writable descriptor uses direct I/O. A READ through one now also refreshes the kernel's pages and size:
before, `sendfile` stayed stale after such a `read`. Keeping a batch open for the rest of a split append was not built,
because no request says that there is a rest.

**Cost.** Each `read` through `O_RDWR` was a GETATTR and is now a READ. The client caches those below 128 KiB within
`clone_cache_size`. The kernel drops a file's pages at each `mmap` of a direct descriptor. Before Linux 6.6 it cannot map
one at all, so there `O_RDWR` still uses the page cache, with both faults.

**Tests.** `appends_are_atomic_after_fcntl_has_set_the_flag`, `sendfile_is_current_after_a_read_through_a_direct_descriptor`.
