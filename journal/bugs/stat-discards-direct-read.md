# `stat` discarded a direct read into a mapping

Found by independent tests of the mount, run by models. While one process called `stat` on a mapped file, an `O_DIRECT` read into
that mapping succeeded, and up to 85 of 4,096 pages were wrong.

**Cause.** `stat` wrote the stores back with a notification that also drops the pages. The kernel drops even pinned ones,
and the read then filled pages that no longer belonged to the file.

**Fix.** A helper thread calls `sync_file_range` instead, also for `SEEK_DATA`, a new mtime and the return of a lock.
The kernel would still drop the pages at the new mtime in the reply, so the mount first invalidates the attributes,
which makes the kernel pass the reply only to `stat`.
The periodic check also dropped the pages of a new file once, because an `ftruncate` before the first use of its handle
left their version unconfirmed.

A truncation that grows the file from a page boundary, or from a last page that the kernel has not filled, raises the kernel's
size before its reply, since `fuse_do_setattr` drops the pages only at a new size.

**What remains.** Pages are still dropped under such a read by another mount's commit to the mapped file, by any other
truncation, and by an `mmap` of a direct descriptor. `invalidate_complete_folio2` ignores pins, and no request shows them.
No notification lowers the size. A partial last page can have stores beyond the end, which must become zeros. Storing those
zeros was not built: the notification can wait for that page until after the reply, and would then erase new stores. Dropping only that page
was not built either: if it is dirty, the drop waits for the write-back that the truncation suspends.

**Attempt, undone.** A truncation of a file with mapped pages was answered with the previous size, so that the kernel would drop nothing at that reply. The test's read still lost its bytes, probably
when the size was lowered afterwards. The kernel also kept the truncated bytes until then, and `slow_read_restores_no_bytes_of_a_page_that_is_shortened_and_extended` failed.
Refusing the truncation is no option either: in the test of the loss, the pending READ belongs to another mount.

**Cost.** A `stat` of a mapped file starts a helper, but no longer empties its page cache. The helper
[needs a descriptor](stat-opened-mapped-file.md).

**Tests.** `stat_keeps_the_pages_that_a_direct_read_is_filling`, `growth_by_whole_pages_keeps_*`, `growth_of_an_unused_last_page_keeps_*`, and for what remains
`known_issue_ftruncate_keeps_the_pages_that_a_direct_read_is_filling`. That loss depends on timing,
and did not show in 1 of 11 runs under load.

The first fails with the binary of release 0.3.0.
