# A mapping gets `SIGBUS` beside an extending write and remote truncations

Found by an independent test of the mount, run by a model.
A mount extends a file through `O_RDWR` while another truncates it to 100 bytes. A load of byte 0 raised `SIGBUS`, and `pwrite` waited 60 s.
An idle `O_WRONLY` descriptor prevents it. It is a regression against 0.3.0, and a remainder of [this stall](append-stalled-beside-idle-descriptor.md).

**Cause.** A [blocked READ](short-read-blocked-truncation.md) needs the extents from before the truncation, which only a `read` fetched.
Without them, only a file with a direct descriptor had its size lowered by a GETATTR.

**Fix.** An `O_RDWR` open fetches those extents, and so does each own commit that extends a file of which a page has been loaded.
An own commit whose reply a later version has overtaken is kept too. After 1.5 s, a GETATTR lowers the size of any file.

That GETATTR can [fail a cached write](append-stalled-beside-idle-descriptor.md) with `EIO`. So beside a direct descriptor that has not
appended, the READ now gets the earlier bytes first, if the present ones are their prefix.

| Failed attempt | Result |
|---|---|
| Direct I/O for every `O_RDWR` descriptor, which removes cached writes | Two of the finder's scripts passed, with no call above 0.21 s. But `mmap_keeps_the_pages_that_a_direct_read_is_filling` lost its bytes, [as before](cached-writes.md). A plain `pread` into a mapping would lose data on one mount, which is worse than these errors |
| The fix without the fetch at the open | No stall, but the write failed with `EIO` in 6 of 20 runs |

**What remains.** Without those extents, a write that starts at or before the kernel's size and ends beyond it still waits for `request_timeout`,
and another can get `EIO`. They are missing if the file grew before its first READ, or was shortened before the fetch.

**Cost.** Such an open waits for one more query if the file's extents do not fit into its inode. Such a commit sends one in the background.

**Tests.** `page_fault_succeeds_beside_an_extending_write_and_remote_truncations`, and in the kernel model
`write_does_not_wait_for_a_read_*` and `write_at_the_end_does_not_wait_for_a_second_read_*`.
