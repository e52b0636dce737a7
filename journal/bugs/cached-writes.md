# Writes through the page cache tear appends, and a direct read left stale pages

Found by independent tests of the mount, run by models. With `O_RDWR` and `O_APPEND` from `fcntl`, as `fdopen` sets it, or
with `RWF_APPEND`, the records of two mounts are torn. By reading, a stale partial page can also outlast the reply to a
cached write. That was never reproduced, and stays open.

**Cause.** The mode of a descriptor is fixed at the open, and `O_RDWR` uses the page cache. That splits a write at a page
that is not loaded, and keeps this page locked until the reply, so the mount waits only 100 ms for its invalidation.

**Attempt, undone.** Direct I/O for every `O_RDWR` descriptor ended the tearing in all three reproductions. But a direct
read pins its buffer, and each `mmap` of a direct descriptor drops the file's pages, even pinned ones. An independent test
then lost data on one mount without a fault: four processes each mapped chunks of a file and filled them with plain
`pread`s. That is worse than interleaved records, which need two mounts and lose no byte.

**Fix.** The mount reads the length of the call from `/proc`, acknowledges the first parts, and appends all at the last one.
Other requests for the file wait meanwhile. If a limit or a signal ends the write early, the parts are appended after 2 s.

Keeping the batch open instead would need no `/proc`, but was not built: a READ waits for the commit of appends, and can hold
the page that the writer needs next. The first version read the vector of `pwritev2` in the thread pool, and still tore 14 of
about 1,460 split records, since invalidations that waited for the writer's page had filled the pool.

**What remained** is in [its own report](split-appends-tore.md).

**Stale pages.** A READ through a direct descriptor now also refreshes the kernel's pages and size. Before, `sendfile` stayed
stale after such a `read`.

**Tests.** `split_append_is_atomic_*`, `append_that_a_limit_ends_at_a_page_boundary_is_saved`,
`mmap_keeps_the_pages_that_a_direct_read_is_filling`, `sendfile_is_current_after_a_read_through_a_direct_descriptor`.
The first fail without their fix, and the last two with the binary of release 0.3.0.
