# The loss of stores after the last `close` was reported to nobody

A documented limit, confirmed by an independent test that a model ran: under a quota, every call returned 0 and 1 of 8 MiB
was saved.

**Cause.** The kernel writes those pages back in `munmap`, and discards the result there and that of the RELEASE.

**Partial fix.** As on a local file system, the next `fsync` of the file on that mount fails, and so does `syncfs`.

**Fix.** An outage now delays such stores, and a quota lets them through: see [the decision](../stores-after-close.md).

**Test.** `loss_after_the_last_close_fails_the_next_fsync_once`, and those of the decision.
