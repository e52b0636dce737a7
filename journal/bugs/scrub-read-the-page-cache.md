# The scrub verified the page cache

**Found by** an independent test by a model. Bits that flipped on a loop device stayed for ten scrub intervals, and 20 of 40 files gave `EIO` after two other failures.

**Cause.** The scrubs of fragments and tables, and `fsck`, used buffered reads, which also kept the pages cached.

**Fix.** They read with `O_DIRECT`. `POSIX_FADV_DONTNEED` was rejected: it skips folios that the range covers in part, and evicts the clients' hot data.
The check of a reported fragment reads both copies, because the cached one can be the corrupt one.

**Test.** `scrub_and_check_find_damage_below_the_page_cache`, `uncached_read_returns_any_range_within_the_file`.
