# Another user's entry overrode `SOURCE@NAME`

An independent test of the workspace commands, run by a model, created the symlink `base@main` in a directory with mode 1777.
Root's job then ran in the snapshot behind that link.

`TreeReference::resolve_path` preferred any existing entry. An entry now takes precedence only if it belongs to root, the caller or
the owner of `SOURCE`, whose snapshots count too. Refusing the name as ambiguous would have let any user stop root's jobs.

Cost: a real directory `a@b` beside a directory `a` of another owner has to be passed as `.` by third users. The error says so.

Test: `entry_of_another_user_does_not_override_a_snapshot_reference_needs_root`.
