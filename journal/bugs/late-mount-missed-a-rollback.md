# A mount that returned late missed a rollback

**Found by** an independent test by a model. All metadata disks were rolled back while a mount was paused, and no storage node was a witness. After its return, the mount got `ENOENT` for files that it had saved.

**Cause.** The mount compared only log indexes, which the restored shards had passed again.

**Fix.** Each leader logs a random token, and the mount [compares the token at an index that it has seen](../rollback.md#a-mount-that-returns-late). It is fenced if they differ.

**Cost.** One log entry per election, and one request per 2 s for a mount that is in use. Later mounts of a farm wait longer, which by calculation gives under 200 requests per second for 2,000.

**Tests.** `mount_that_returns_late_notices_…`, and `known_issue_late_mount_notices_the_loss_of_only_its_last_seconds`.
