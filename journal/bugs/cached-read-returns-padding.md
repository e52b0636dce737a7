# A cached read that overlapped an append returned zeros

Found by a model in a test of concurrent readers, in 2 of 135,000 reads. An independent test of the mount, run by a model,
then had zeros in 0.3 to 1.5% of the reads beside a local appender, while another mount truncated the file.

The kernel pads the last page with zeros. They become data if its size rises while it has that page.

| Cause, from the source | Fix |
|---|---|
| An append ends at the kernel's outdated size plus its length, and the kernel takes that size after the reply. A helper read the size before that, so a READ was answered short | The end of an append, and the size in a notification, count until a helper has seen them or has had the inode lock. An append whose drop of the pages waits for such a READ lets it pass and drops them again |
| That end was also recorded as the start of the padding, which hid the next growth | It is limited to the file's size |
| The reply to a helper that was lowering the size raised it, if the file had grown again | The kernel is made to ignore that reply |
| The kernel applied a helper's SETATTR late, after the file had shrunk | That size counts like the end of an append |
| The file shrank and grew again between the drop and the notification | The drop is repeated if a READ has padded a page since |
| The reply to `chmod` or `utimes` carried another mount's growth | The padding is dropped first, as for `stat` |
| `filemap_read` takes its pages first and reads the size afterwards. A thread that loses its CPU in between holds a page that has been dropped | After the drop, the mount waits until each thread that has opened or read the file has slept or run |

The last cause could not be forced on the test machine, which boots with `preempt=none`: 45 million reads beside 120 appends
had no zeros, nor had readers that a real-time thread kept displacing. So the rare failure is explained only by the source.

**Failed attempt.** Direct I/O for readers of growing files missed older descriptors, and exposed plain reads to the
[loss of a direct read into a mapping](stat-discards-direct-read.md). `fuse_notify_store` cannot fill the padding, because it
sets the size before it copies.

**What remains.** The wait needs the reader in `/proc`, covers the last 64 threads and fails after `request_timeout`. A write through the
page cache does not wait, since it changes the cached page itself; a reader can hold an earlier copy of that.
`known_issue_preempted_read_of_a_hidden_caller_returns_no_padding` shows the first limit in the kernel model.

**ext4 has the race too**, whenever a file grows past its page cache. On Linux 7.3 and two cores, 16 threads read the last bytes of a file to which
another appended 512 bytes at a time. With `O_DIRECT` appends, 685 of 15.6 million reads had zeros in 10 s, and with cached ones none of 12.4 million in 5 s.
Another mount's append is such a write.

**No FUSE server with a page cache can exclude it**, by the source of Linux 6.12:

1. Between `filemap_get_pages` and `i_size_read`, `filemap_read` holds only a reference to the page, and no request follows. `splice` sends none before it either.
2. `invalidate_inode_pages2_range` ignores that reference. `mapping_evict_folio`, behind `POSIX_FADV_DONTNEED`, would show it, but only while the page is cached.
3. `fuse_direct_io` drops the page before it sends the WRITE of an append. The server's requests are then the same whether or not a thread holds it.
4. Nothing reaches a dropped page, and `fuse_notify_store` sets the size before it fills a cached one.

So a server can only refuse all growth of a file that is open for reading, or use direct I/O for every descriptor, since any can pass to a hidden
caller. A fixed wait would delay each append beside a reader, and a thread can be preempted for longer. Filling the padding through a helper's mapping fails too,
since a [write-back zeroes it](write-back-zeroed-appended-bytes.md).

**Cost.** The first growth after a read of the last page reads `/proc` for each reader, and waits about a scheduler tick for
one that is running.

**Tests.** `reader_beside_an_appender_sees_no_zeros_after_remote_truncations`, and
`concurrent_readers_of_a_growing_file_see_neither_padding_nor_an_old_size`, which is strict again.
