# A path walk failed while a change in its directory waited for space

Found by one failure of `metadata_disks_full_of_xattrs_accept_deletions_and_return_the_space_needs_root`, where three calls got `EIO`.

**Cause.** A `mkdir` of a name whose absence is cached closes its directory, and each GETATTR waits for it. The GETATTR failed after 30 s, but
a change waits up to `session_timeout` longer for space. That test's `mkdir` waits for about 30 s.

**Fix.** The time behind a change does not count, since the change has its own deadline. The path walk can thus wait as long.

**Wrong guess.** Three tests with a silent owner passed without the fix.

**Test.** `path_walk_outlasts_a_change_that_waits_for_space_needs_root`.
