# A restore forgot an accepted loss

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `remove --accept-data-loss`, `backup restore` refused even a new backup. After the restore of an older one onto empty disks,
the health never returned to `ok`.

**Cause.** The restore verified [abandoned stripes](accepted-loss-never-ended.md) too, and an older backup lacks their records.

**Fix.** It skips the stripes that the backup records as abandoned. If a storage node is out or removed, it records each stripe that lacks more fragments than it has parity.

**Cost.** `restore --accept-data-loss` now reads the first block of each fragment too.

**Test.** `accepted_loss_outlasts_a_restore_onto_empty_disks` in the simulator. It fails without either half of the fix.
