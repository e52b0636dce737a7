# Other shards accepted the changes of a former lock holder

**Found by** an independent test by a model. A holder with a slow uplink was paused, and its kernel sent the buffered commits for 45 s. Up to
120 of 400 files lost the next holder's synced bytes. A holder that was paused with stopped clocks overwrote 5 of 5 files.

**Cause.** Only the sender checked its lock, by its own clock, and the age of a request was assumed to be below 12 s.

**Fix.** [Barriers](../lock-barriers.md) in all shards before the lock passes on.

**What remains.** A mount of 0.5.0 [gets no barrier](../lock-barriers.md#mounts-of-050), because one was tried and fenced healthy mounts. Its requests have nothing that a shard could
check instead (`known_issue_delayed_commit_of_the_previous_release_…`).

**Tests.** `commit_that_the_network_delays_beyond_its_lock_is_refused`, `holder_whose_clock_has_stopped_saves_no_change`,
`holder_whose_clock_has_stopped_saves_no_change_in_a_new_session`, `mount_that_had_saved_and_unlocked_continues_after_a_takeover`,
`lock_of_a_dead_holder_passes_only_when_all_shards_answer`.
