# A restore reused inode numbers

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** An old `--subtree` certificate read and wrote another directory after the restore of a backup from before `add-shards`, or after about 32 restores.

**Cause.** A shard without a configuration [skipped no numbers](../ids-after-rollback.md#inode-numbers), so that the root gets number 1, and a restore clears
the shards that its backup lacks. Also, one limit covered the time and the timelines, and each restore and repair starts one. At the limit all began at the same number.

**Fix.** After the first timeline, only the root's shard waits for its configuration, and it then skips. The time has its own limit, and timelines
after the 64th add the numbers of 19 hours in place of 203 days.

**Cost.** From then on, a clock that is set back by more than 9 hours together with the state can repeat numbers. The limit is reached after about 7,000 timelines in 2027,
or after 64 in 2043.

**Tests.** `restore_reuses_no_inode_number_of_a_shard_that_its_backup_lacks` and `repeated_restores_reuse_no_inode_number`.
