# Delayed stores blocked `munmap` and the reads of all files

**Found by** an independent test by a model. On a full cluster, scattered stores to a closed mapping kept the read of an unrelated file waiting until space returned. `SIGKILL` did not end the `munmap`.

**Cause.** The mount left the write-backs beyond its buffer unanswered. They took all 256 background requests of the connection, which readahead and RELEASE need too.

**Fix.** Delayed stores [move to local files](../stores-after-close.md#spill-files), so their write-backs are answered. Both effects return at the limits of those files.

**Tests.** `spilled_stores_end_their_write_back_…` and `munmap_beyond_the_write_buffer_returns_…`.
