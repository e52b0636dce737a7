# An accepted loss never ended beside a backup or a clone

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `remove --accept-data-loss` and deleting every named file, the health stayed `unavailable`. With a
clone, `fsck` kept failing without a path.

**Cause.** A rebuild waits for each committed stripe, and backups and images keep stripes committed.

**Fix.** The rebuild records a stripe as abandoned in its shard once only removed nodes could complete it, and no slot
waits for it. `fsck` counts such a loss in an image only for the paths that it makes unreadable. Skipping the stripe without a
record was rejected, because the next inventory comparison or rebuild would wait for it again. Reporting it as
uncommitted would have stalled the sweep.

**Cost.** The health returns to `ok` before the lost files are deleted, so only `fsck` names them. It needs protocol
version 4. A [restore](restore-forgot-accepted-loss.md) keeps the records.

**Test.** `accepted_loss_ends_although_a_backup_keeps_the_lost_stripes` in the simulator, and
`fsck_names_a_lost_file_that_moves_and_is_clean_once_the_clone_lacks_it` with real processes.
