# `repair` does not finish on full metadata disks

**Found by** an independent test of the operator's tools, run by a model: 3 of 4 runs on full disks of 64 MiB, and none of 3 with 9% free.

**Cause** (from logs, the table files of stalled nodes, and reading). One shard holds nearly all the state.

1. After the restore, a follower ingests that shard's snapshot as one table of level 0, beside its old state. The compaction of that table gets `ENOSPC`.
2. That sets `is_drain_stalled`, which lets writes pass so that deletions can free space. The compactor sleeps for 500 ms.
3. Meanwhile the repair rewrites every file's inode, with its inline data, to reset the usage. Level 0 grows by up to the whole state.
4. Level 0 is merged as a whole, which now needs more than the free space. Each compaction fails, so the node cannot install the repair's snapshots.
   The repair [waits for these replicas](shards-resumed-before-replicas-and-usage.md).

**First attempt.** It limited each write of a received snapshot to 1/64 of the disk, which changes only disks below 2 GiB. Debug builds, disks of 24 to 64 MiB:

| | Restores with a repair | Stalled | Failed compactions in the other runs |
|---|---|---|---|
| Unchanged | 19 | 2 | 186 |
| With the limit | 32 | 0; one exceeded a timeout of 35 s after it had resumed the shards | 6 |

That makes step 1 rare, but leaves the others.

**Fix.** That limit, and a failed drain admits only one table before the next attempt. So level 0 grows only while the disk really lacks the room to merge it,
and then by less than that room. Once the old state is deleted, the merge fits.

| Rejected option | Reason |
|---|---|
| A timeout in `repair` | Shards would serve with one replica, which has lost saved data before |
| Delete the old state first | It leaves one copy during the transfer |
| Copy the live items of single tables, and drop those | `lsm-tree` drops tables only by key range, which includes the newer ones |
| Refuse large writes while a drain is stalled | A checkpoint mixes deletions with other changes |

**Cost.** While a drain is stalled, a node writes about one memtable per 500 ms. Not measured.

**Left.** A store that an earlier release has brought into step 4 stays there until its disk is enlarged.

**Test.** `repair_finishes_on_full_metadata_disks_needs_root` repeats the restore for 70 s, because the repair's writes had to arrive during step 2.
Before the fix it stalled in 2 of 9 rounds. `overwrites_after_a_failed_compaction_return_their_space_needs_root` runs steps 2 to 4 on the store alone, without a race.
