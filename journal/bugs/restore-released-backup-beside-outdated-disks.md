# A restore deleted a backup that was never released

**Found by** an independent test of the recovery fixes, run by a model.

**Symptom.** A restore onto empty metadata disks released an older backup, and all its data was deleted. There were two triggers:

- Three storage nodes ran on older copies of their disks, although the current ones were back before the repair. An [attempted fix](restore-revived-released-backup.md) had
  widened this case.
- An earlier restore had dropped a later backup. By reading, its packs also counted as stripes of the older one.

**Cause.** One stripe without fragments counted as proof of a release. [Narrowing that inference](restore-took-lost-stripe-for-release.md) had already failed once.

**Fix.** The inference is removed. The restore names such a backup and abandons the stripe. An abandonment deletes nothing, and has no effect while k slots list the stripe.

**Cost.** A restore onto empty disks [lists every released backup again](restore-revived-released-backup.md) that the restored one knows.

**Test.** `restore_beside_outdated_storage_disks_keeps_an_older_backup` in the simulator.
