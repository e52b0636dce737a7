# Writes through the page cache tear appends, and a direct read left stale pages

Found by independent tests of the mount, run by models. With `O_RDWR` and `O_APPEND` from `fcntl`, as `fdopen` sets it, or
with `RWF_APPEND`, the records of two mounts are torn. By reading, a stale partial page can also outlast the reply to a
cached write. **Both stay open.**

**Cause.** The mode of a descriptor is fixed at the open, and `O_RDWR` uses the page cache. That splits a write at a page
that is not loaded, and keeps this page locked until the reply, so the mount waits only 100 ms for its invalidation.

**Attempt, undone.** Direct I/O for every `O_RDWR` descriptor ended the tearing in all three reproductions. But a direct
read pins its buffer, and each `mmap` of a direct descriptor drops the file's pages, even pinned ones. An independent test
then lost data on one mount without a fault: four processes each mapped chunks of a file and filled them with plain
`pread`s. That is worse than interleaved records, which need two mounts and lose no byte.

Keeping a batch open for the rest of a split append was not built. No request says that there is a rest, but a helper's
SETATTR would show the end of the write, because it needs the inode lock.

**Fixed.** A READ through a direct descriptor now also refreshes the kernel's pages and size. Before, `sendfile` stayed
stale after such a `read`.

**Tests.** `known_issue_sometimes_appends_are_atomic_after_fcntl_has_set_the_flag`,
`mmap_keeps_the_pages_that_a_direct_read_is_filling`, `sendfile_is_current_after_a_read_through_a_direct_descriptor`.
