# Locks caused needless fences, `EIO` and slow calls

**Found by** independent tests, run by a model, after [the fix for former holders](former-lock-holder-saved-changes.md).

| Effect | Cause | Fix |
|---|---|---|
| A mount that paused just after an unlock was fenced although it had nothing unsaved | Each open `O_RDWR` file counted as having dirty pages | The mount asks the kernel for a write-back, and is fenced only if a page arrives or a change is buffered |
| A non-blocking request for a free lock failed with `EIO` | The last holder needed longer than `request_timeout` to save its other files | The request waits while its shard answers, for up to 8 times `request_timeout` |
| A mount's own request waited for that save | An idle return admits no request | The save precedes the return |
| A return was slow with many mapped files, and delayed `restart-mount` | Their write-backs ran one at a time, under the restart's gate | 32 run at once, before the gate |

**Not fixed.** A session's second range lock is widened to the whole file, so a lock of any range during a pause beyond
`session_timeout` fences the holder. An attempt let the shard keep the other ranges of an expired grant, and the client track the ranges
that it had used since its last save. It was not landed: an earlier mount of protocol version 4 checks only its held locks against a reclaimed
grant, so it would save changes from a range that it has unlocked and lost. That attempt needs a new protocol version.

A design for version 6 was not built either. The rest of a dead client's grant would stay for good, and no grant is widened over an expired one. So after each
crash of a SQLite user, each range of that file would cost a request. Letting a widening delete the rest keeps the fence whenever the successor takes two locks. The rest needs an age limit, counted in log entries.

A return also waits for every buffered write of its mount, even one that waits for a dead owner. The mount cannot tell which files a lock protects.

**Cost.** `flock -n` and `F_SETLK` can take 160 s.

**Tests.** `lock_that_passes_after_its_unlock_fences_only_a_mount_with_dirty_pages`, `free_lock_is_granted_while_its_last_holder_saves_other_files`,
`known_issue_lock_of_an_unused_range_fences_no_holder_of_a_widened_grant`. `restart_during_a_lock_return_saves_all_mappings_needs_linux_6_9`
also passes without the fix, which changes only its duration.
