# A cached read that overlapped an append returned zeros

Found by a model in a test of concurrent readers, in 2 of 135,000 reads. A later attempt did not show it in 940,000.

**Cause, from the kernel's source.** `filemap_read` takes its pages first and reads the size afterwards. If the thread loses
its CPU in between, it pairs the padded last page, which has been dropped meanwhile, with the new size.

**Partial fix.** A read-only descriptor uses direct I/O if the file is empty, is open for writing on this mount, or has
grown or been appended to within 10 s.

**What remains.** A descriptor that was opened before any of that keeps the race. The kernel itself drops the page before
it sends a direct WRITE, no request shows who still holds it, and `fuse_notify_store` sets the size before it copies
the bytes. Only direct I/O for all readers would close it, which gives up the page cache.

**Test.** `concurrent_readers_of_a_growing_file_see_neither_padding_nor_an_old_size`, whose readers are now all direct,
and `known_issue_sometimes_cached_readers_of_a_growing_file_see_no_padding`.
