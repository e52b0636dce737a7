# An append into a dirty mapped page was saved twice

Found by an independent test of the mount, run by a model. One mount stored to a mapped header and appended through an `O_RDWR`
descriptor, with `O_APPEND` from `fcntl` or with `RWF_APPEND`. Duplicates replaced the saved records of another mount.

**Cause.** The kernel copies the record into the page at its own size. The mount's copy of that page lacked the record, so
the write-back took it for stores.

**Fix.** The copy gets the record at the kernel's offset. If another thread can have loaded the page in between, the page
is dropped before the reply. That alone left 20 of 20 concurrent rounds wrong, because a page without a conflict is committed
whole. So from the lowest offset of such an append on, a write-back saves only the bytes that differ from the copy.

Two rarer causes remained. The kernel [zeroed appended bytes](write-back-zeroed-appended-bytes.md). And when a notification raises
the size during an append, a write-back can bring the record before its WRITE does. So a write-back of such a file omits the bytes
that were loaded beyond the kernel's size. That left one loss in about 8 minutes of a stress script, so the WRITE also restores the bytes that
recent write-backs have replaced with its record.

**What remains.** Until that WRITE, and on its own mount until the page is dropped, a reader can see the record at the kernel's outdated
offset. An independent test of the clients, run by a model, found that without a mapping. Only the inode lock keeps a size from
rising during an append. Raising it under that lock was not built: `fsync` holds the lock while it waits for the other mount's revocation,
which raises the size there. Dropping the page before the reply, even if the appender itself has loaded it, does not end it.

**Cost.** Such an append after a read of its page waits up to 100 ms for that drop. Stores beyond that offset become a write for each
run of changed bytes, until the last `close`. A mapped file that has grown by a notification keeps up to 2 MiB of recent write-backs.

**Tests.** `append_into_a_dirty_mapped_page_keeps_the_append_of_another_mount`, `concurrent_appends_into_a_dirty_mapped_page_are_saved_once`,
`write_back_of_the_last_page_keeps_the_cached_appends_of_two_mounts`, the unit tests in `overtaken_appends.rs`, and for what remained
`read_returns_a_cached_append_only_at_its_offset`, which passes since [the write-back rule](../write-back-rule.md).
