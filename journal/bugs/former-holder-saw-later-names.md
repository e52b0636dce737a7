# A lock's former holder saw the next holder's names and sizes

**Found by** a model that read the [check of reads](former-holder-read-later-writes.md), and then reproduced in the simulator. After a pause, a lookup returned a name that the next holder had created.

**Cause.** A barrier ended the terms of the locks, but only reads of data and changes then waited for their verification.

**Fix.** Lookups, listings and the attributes of files wait too, from the end of the terms until the next renewal.

**Rejected.** The rule of reads, which wait whenever a term has lapsed. Each outage of a lock's shard would then stop all path walks of its holder.

**Cost,** found by an independent test by a model, and open. The opening or expiry of any session also ends the terms. If the lock's shard has no majority then, each lookup, listing and `stat` of a file
fails with `EIO` in all shards until it returns. That showed in 5 of 5 runs with a mount that had just started, and in 5 of 5 with one that paused beyond `session_timeout`; 0.5.0 passed both of its runs.
The fix stays, because the mount cannot tell either case from one in which its lock has passed on. The two `known_issue_lookup_of_a_holder_succeeds_during_an_outage_…` tests show it, and
`lookup_succeeds_during_an_outage_without_a_lock_or_with_unchanged_sessions` is their control.

**What remains,** by reading. The attributes of directories are not checked, because `restart-mount` has to open one on a fenced mount. Nor are extended attributes.

**Tests.** `former_holder_sees_no_name_and_no_size_of_the_next_holder` and `holder_looks_names_up_while_the_leader_of_its_lock_is_unreachable`.
