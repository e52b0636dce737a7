# A killed call that waited for a dead owner erased later data

**Found by** an independent test of the mount, run by a model. An `ftruncate` waited in the tree of a dead owner, and its process was killed.
Another mount took the tree over and saved the file, which then became empty. [The wait](dead-owner-gave-ebusy.md) had introduced this.

**Cause.** A killed caller's operation runs to its end, and that included new attempts for up to two `session_timeout`s.

**Fix.** The mount marks the rest of such an operation, and the wait then ends with the shard's last refusal. That alone did not
fix the reported case, because an open file commits in a task of its own. So the wait is undone for commits that truncate or punch a hole.

**Cost.** Those fail with `EBUSY` as in 0.3.0: `known_issue_truncation_in_the_tree_of_a_dead_owner_succeeds`.

**Tests.** `killed_call_that_waits_for_a_dead_owner_changes_nothing`, `killed_truncation_in_the_tree_of_a_dead_owner_erases_nothing`.
