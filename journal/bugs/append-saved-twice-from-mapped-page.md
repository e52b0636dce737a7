# An append into a dirty mapped page was saved twice

Found by an independent test of the mount, run by a model. One mount stored to a mapped header and appended through an `O_RDWR`
descriptor, with `O_APPEND` from `fcntl` or with `RWF_APPEND`. Duplicates replaced the saved records of another mount.

**Cause.** The kernel copies the record into the page at its own size. The mount's copy of that page lacked the record, so
the write-back took it for stores.

**Fix.** The copy gets the record at the kernel's offset. If another thread can have loaded the page in between, the page
is dropped before the reply.

**Suspected, and not reproduced.** A write-back can overtake the WRITE of the append while a notification raises the size.

**Cost.** Such an append beside a reader waits up to 100 ms for that drop.

**Test.** `append_into_a_dirty_mapped_page_keeps_the_append_of_another_mount`.
