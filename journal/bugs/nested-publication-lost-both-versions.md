# `--publish` into an earlier target lost the previous and the new directory

Found by an independent test of the operator's tools, run by a model. `--publish bin=result --publish logs=result/logs` exited with 125,
and neither version of `logs` remained.

**Cause.** A target was staged and checked in the tree before the publications, and named in the tree after the earlier ones.

**Failed attempts.** Two patches compared path prefixes. Independent tests then showed the same loss with a read-only first output, a replaced
working directory, two mounts, `..` and symlinks. The second patch also compared inode numbers across file systems, which refused independent targets.

**Fix.** `TargetResolver` walks each path component by component, and continues in the earlier output wherever one will replace a name. It runs on
the sources to choose the staging directory, and again on the copies for the checks. A new command of the mount reports a directory's cluster and
ancestors. That relates two mounts, and finds a bind mount whose root will be replaced. `access` succeeds for a squashed root, so an `O_TMPFILE`
tests the permission.

**Cost.** Two walks per target, and one command for each target after the replacement of a directory. Not measured.

**Limits,** by reading. A mount of 0.3.0 lacks the command, so it matches any cluster, and a replaced root of its bind mount is not found. An exhausted quota,
or a squashed root that replaces another user's directory, can still fail after the earlier targets have appeared.

**Tests.** `target_is_resolved_in_the_state_after_earlier_publications`, `missing_parent_behind_a_symlink_replaces_no_target`,
`unusable_target_on_another_mount_replaces_no_target_needs_root`, `equal_inode_numbers_of_two_clusters_do_not_nest_targets`,
`directory_is_published_inside_an_earlier_target`, `another_user_publishes_inside_an_earlier_target_needs_root`.
