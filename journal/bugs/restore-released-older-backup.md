# A restore released an older backup, and the list showed unusable ones

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A restore silently released a backup that only the added shards did not know. Conversely, `backup list`
showed a backup as retained after a rollback of some shards had lost it, or after a restore onto empty disks had brought
back its record.

**Cause.** The restore took the union of the intact shards' lists as complete. The list looked only at shard 0, and
empty disks know of no release.

**Fix.** A restore releases a backup, and prints that, only if an intact shard that had it has dropped it. Inferring a
release from deleted stripes [was removed](restore-released-backup-beside-outdated-disks.md). A backup records its shard count, and is listed as partly released once
one of these shards lacks it. For a backup from before protocol version 4, the highest shard that lists it stands in for
that count.

**Cost.** A restore also reads 4 KiB of each fragment that only older backups keep.

**Test.** `restore_keeps_a_backup_that_is_older_than_the_intact_shards` and
`backup_that_a_repaired_shard_has_lost_is_not_listed_as_retained` in the simulator.
