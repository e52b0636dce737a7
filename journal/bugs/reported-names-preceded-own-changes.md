# A mount reported names that its next lookup denied

Found by an independent test by a model. While a change on one mount waited for a paused one, `workspace run base@main` on the first failed with `ENOENT`, and `watch` there reported a file that `open` did not find.

**Cause.** Both read committed state. A shard revokes no lease of the client that makes a change, so that client's cache shows it only with the reply, which waits for silent mounts.

**Fix.** A watcher's listing waits for the mount's running changes in that directory. The newest snapshot is returned once a lookup finds its path, which also covers a late revocation.

**What remains.** `snapshot list` can print such a path early.

**Tests.** `newest_snapshot_has_its_path_while_its_creation_waits_for_a_silent_mount`, `reported_name_exists_while_an_own_rename_waits_for_a_silent_mount`.
