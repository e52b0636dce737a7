# On a full cluster, `ls -l` made SQLite lose committed rows (open for large files)

**Found by** two independent tests by a model. After a `stat` on a full cluster, an open mapping lacked its stores before any call had failed, in 7 of 7 files.
SQLite's index of its write-ahead log is such a mapping, and is never synced. So the index went back, and SQLite overwrote committed frames: 70 of 132 rows were lost, in 12 of 12 databases and without an error. Release 0.5.0 has it too.

**Cause.** A `stat` writes the dirty pages back to date them, and so do `sync` and the kernel's flusher. Only the write-backs of a [closed mapping](../stores-after-close.md) outlasted a failed commit, on the assumption that
an open one has a later call that reports the loss. Its program reads the old bytes before that call, or makes none. An outage and an exhausted quota dropped the stores in the same way.

**Fix.** An outage or a full cluster also delays the stores to an open mapping of a file of up to 16 MiB. At a quota, its stores to a page that has data are kept, as a local disk has allocated its whole block. Stores to a hole of an open mapping still fail with `EDQUOT`.

**Rejected.** The first form had no limit of size. An independent test by a model then showed that an output of 300 MiB which did not fit took all space that was freed, and kept its mount's locks,
after its program had seen `ENOSPC` twice and ended. So a larger file still loses its stores before the error. The next attempt is to delay them only until a call has reported it. Delaying only the write-backs of a `stat` would miss those of `sync` and the flusher.

**Cost.** The waits of delayed stores now concern small open mappings too: no lock of their mount passes to another until they are saved, and a truncation of the file fails behind them. Stores whose `msync` has failed are saved later. A `write` and an `msync` of one file are two batches, which took 1.9 ms instead of 1.0 ms in one run of a debug against a release build. Pages with one byte each can be filled beyond a quota.

**Test.** `stat_keeps_the_stores_to_a_small_open_mapping_on_a_full_cluster`, `failed_sync_of_a_large_open_mapping_frees_its_file_and_the_cluster`, `stores_to_an_open_mapping_outlast_an_outage` and `exhausted_quota_keeps_the_stores_to_pages_with_data_needs_root`.
Open: `known_issue_stat_keeps_the_stores_to_an_open_mapping_on_a_full_cluster` and `known_issue_truncation_discards_the_delayed_stores_of_its_file`.
