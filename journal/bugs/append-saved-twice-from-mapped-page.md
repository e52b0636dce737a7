# An append into a dirty mapped page was saved twice

Found by an independent test of the mount, run by a model. One mount stored to a mapped header and appended through an `O_RDWR`
descriptor, with `O_APPEND` from `fcntl` or with `RWF_APPEND`. Duplicates replaced the saved records of another mount.

**Cause.** The kernel copies the record into the page at its own size. The mount's copy of that page lacked the record, so
the write-back took it for stores.

**Fix.** The copy gets the record at the kernel's offset. If another thread can have loaded the page in between, the page
is dropped before the reply. That alone left 20 of 20 concurrent rounds wrong, because a page without a conflict is committed
whole. So from the lowest offset of such an append on, a write-back saves only the bytes that differ from the copy.

**What remains.** The finder's script then passed 80 of 80 rounds, but
`known_issue_sometimes_concurrent_appends_into_a_dirty_mapped_page_are_saved_once` lost a record in 2 of 5 runs of 10 rounds.
The cause is not established. One candidate is a write-back that overtakes the WRITE of the append while a notification raises the size.

**Cost.** Such an append beside a reader waits up to 100 ms for that drop. Stores beyond that offset become a write for each
run of changed bytes, until the last `close`.

**Test.** `append_into_a_dirty_mapped_page_keeps_the_append_of_another_mount`.
