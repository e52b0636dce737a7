# The loss of stores after the last `close` was reported to nobody

A documented limit, confirmed by an independent test that a model ran: under a quota, every call returned 0 and 1 of 8 MiB
was saved.

**Cause.** The kernel writes those pages back in `munmap`, and discards the result there and that of the RELEASE.

**Partial fix.** As on a local file system, the next `fsync` of the file on that mount fails, and so does `syncfs`.

**What remains.** A program that calls neither gets no error. FUSE sends no request for a store, at which ext4 raises
`SIGBUS`, and the READ of a page fault does not say whether a store follows.

**Test.** `loss_after_the_last_close_fails_the_next_fsync_once`, and for what remains
`known_issue_stores_after_the_last_close_are_saved_or_refused_needs_root`.
