# A readable snapshot with over 32 access rules was refused

**Found by** an independent test of permissions, run by a model. On a mount of a subdirectory, an ordinary user could
not clone or run `SOURCE@NAME` if the tree had 9 owners with 4 modes.

**Cause.** Such a tree has no summary of its rules, which counted as unreadable. Other mounts fall back to a capture,
but these cannot reach the snapshot.

**Fix.** The leader that finds the snapshot reads the directories that have no summary, and checks the user and the
certificate against each entry. A mount relies on that once protocol version 4 is active. Each such request costs a walk
of those directories, unless the user may read everything.

**Test.** `snapshot_with_many_access_rules_is_found_only_for_those_who_can_read_all_of_it`.
