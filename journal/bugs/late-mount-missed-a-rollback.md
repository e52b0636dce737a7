# A mount that returned late missed a rollback

**Found by** an independent test by a model. All metadata disks were rolled back while a mount was paused, and no storage node was a witness. After its return, the mount got `ENOENT` for files that it had saved.

**Cause.** The mount compared only log indexes, which the restored shards had passed again.

**Fix.** Each leader logs a random token, and the mount [compares the token at an index that it has seen](../rollback.md#a-mount-that-returns-late). It is fenced if they differ.

**Cost.** One log entry per election, and one request per 2 s for a mount that is in use. Later mounts of a farm wait longer, which by calculation gives under 200 requests per second for 2,000.

**Open.** The mount misses a copy that is newer than its checkpoints. The next step was to be a token in each reply. It was first tried in its ideal form, with a checkpoint
that is later than the last lost entry, and the mount still missed the rollback in 20 of 20 schedules. A new leader logs its token only after Raft's empty entry and its own first commands,
so the previous token also covers the first few indexes after the copy. A fix needs three changes, none of which was built, because each mistake there fences healthy mounts and drops their unsaved changes:

- The token must cover its term from Raft's first index, and a leader must not give out the previous token before its own is committed.
- `Mutate`, `ApplyLog` and their early replies need successors with the token. The entries of a transaction in other shards would still have none.
- `restart-mount` must pass the checkpoints on.

**Tests.** `mount_that_returns_late_notices_…`, and for what is open the two `known_issue_late_mount_notices_the_loss_of_only_…`.
