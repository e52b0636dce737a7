# A killed call that waited for a dead owner erased later data

**Found by** an independent test of the mount, run by a model. An `ftruncate` waited in the tree of a dead owner, and its process was killed.
Another mount took the tree over and saved the file, which then became empty. [The wait](dead-owner-gave-ebusy.md) had introduced this.

**Cause.** A killed caller's operation runs to its end, and that included new attempts for up to two `session_timeout`s.

**Fix.** The mount marks the rest of such an operation, and the wait then ends with the shard's last refusal. That alone did not
fix the reported case, because an open file commits in a task of its own. So that task does not wait with a commit that truncates or punches a hole.
At first those failed with `EBUSY`, as in 0.3.0. Now the call itself repeats them.

An independent test of the clients, run by a model, found that the refusal also discarded the buffered writes in the same commit.
Those are now committed before each attempt: `write_during_the_wait_of_a_hole_for_a_dead_owner_is_saved`. A write that arrives within the
round trip of a refused attempt is still discarded, and `close` reports that.

**Cost.** A truncation or hole after buffered writes takes two commits instead of one.

**Tests.** `killed_call_that_waits_for_a_dead_owner_changes_nothing`, `killed_truncation_in_the_tree_of_a_dead_owner_erases_nothing`,
`truncation_in_the_tree_of_a_dead_owner_succeeds`, `write_before_a_truncation_or_hole_in_the_tree_of_a_dead_owner_is_saved`,
`killed_truncation_behind_a_write_in_the_tree_of_a_dead_owner_erases_nothing`.
