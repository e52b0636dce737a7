# A cached read that overlapped an append returned zeros

Found by a model in a test of concurrent readers, in 2 of 135,000 reads. A later attempt did not show it in 940,000.

**Cause, from the kernel's source.** `filemap_read` takes its pages first and reads the size afterwards. If the thread loses
its CPU in between, it pairs the padded last page, which has been dropped meanwhile, with the new size.

**It stays open.** The kernel itself drops the page before it sends a direct WRITE, no request shows who still holds it, and
`fuse_notify_store` sets the size before it copies the bytes. Only direct I/O avoids it.

**Attempt, undone.** Readers of a file that was empty, open for writing or had grown within 10 s used direct I/O. That
missed older descriptors, and exposed plain reads to the [loss of a direct read into a mapping](stat-discards-direct-read.md).

**Test.** `known_issue_sometimes_concurrent_readers_of_a_growing_file_see_neither_padding_nor_an_old_size`, which still fails
on an old size.
