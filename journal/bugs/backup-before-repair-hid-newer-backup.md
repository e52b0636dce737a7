# A backup before the repair hid a newer backup

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After a rollback and one more `backup create`, `status --backup FILE` no longer advised the restore, and
the advised repair deleted that backup's data.

**Cause.** The new backup advanced the shards' watermark, so they looked newer than the file.

**Fix.** `backup create` is refused until the repair, by the command and by each shard. Keeping the watermark was not
enough: the new file would be the operator's newest backup, and `status` would compare that one.

The tester's script requires that second `backup create` to succeed, so it now stops there.

**Cost.** No backup can be taken between a rollback or restore and its repair.

**Test.** `no_backup_is_created_before_the_repair` and, with the script's rollback of all disks,
`no_backup_is_created_between_a_rollback_and_its_repair` in the simulator.
