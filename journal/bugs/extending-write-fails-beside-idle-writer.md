# An extending write fails with `EIO` beside an idle `O_WRONLY` descriptor

Found by an independent test of the mount, run by a model.
A mount reads a file and extends it through `O_RDWR`, with data that contains zeros, while another truncates it. 2 of 1,098 and 9 of 3,774
writes failed; an earlier build failed 0 of 2,064.

**Likely cause.** Since [this fix](blocked-read-mixed-two-versions.md), a direct descriptor makes a GETATTR lower the size before the READ
gets outdated pages. `check_cached_write` then refuses data that the kernel can have zeroed.

**Open.** No fix was tried.

**Test.** `extending_write_succeeds_beside_an_idle_writer_and_remote_truncations` showed it in 2 of 20 runs before release 0.5.0. It has not since, and is now an ordinary test. No fix was aimed at it.
