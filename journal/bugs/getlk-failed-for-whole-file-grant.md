# `F_GETLK` failed with `EIO` after a holder's death

**Found by** an independent test of recorded histories, run by a model, in which SQLite reported `disk I/O error`.

**Cause.** The conflict with a silent mount is its grant. One for the whole file ends at 2^64 - 1, and the kernel refuses an end
above 2^63 - 1.

**Fix.** The reply clamps the end. It costs nothing.

**Test.** `conflict_with_the_whole_file_grant_of_a_silent_mount_is_reported`.
