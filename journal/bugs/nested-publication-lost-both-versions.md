# `--publish` into an earlier target lost the previous and the new directory

Found by an independent test of the operator's tools, run by a model. `--publish bin=result --publish logs=result/logs` exited with 125,
and neither version of `logs` remained.

**Cause.** The copy of `logs` was staged beside its target, so the replacement of `result` removed it.

**Fix.** A directory is staged beside the outermost earlier target that contains its own. The check that precedes all replacements looks
for its parent and its predecessor in that earlier output. It costs one more path resolution per target.

An independent test of that fix showed the same loss with a read-only first output, a replaced working directory, two mounts and a
symlink that only the old directory had. The check also refused a symlink that the new directory redirects. It now follows the given path, and
identifies a directory by its name and its parent's inode.

**Open**, from the next such test. The check ends at a symlink of the new output, so a mistake behind it fails after the first replacement:
`known_issue_missing_parent_behind_a_symlink_replaces_no_target`. It should follow symlinks that stay in the output. `../file` from a replaced working
directory fails in the same way. Inode numbers are also compared across file systems, which refuses independent targets; the comparison should end at the mount's root.

**Tests.** `directory_is_published_inside_an_earlier_target`, `another_user_publishes_inside_an_earlier_target_needs_root`.
