# `repair` does not finish on full metadata disks (open)

**Found by** an independent test of the operator's tools, run by a model: 3 of 4 runs on full disks of 64 MiB, and none of 3 with 9% free.

**Cause** (from logs, the table files of stalled nodes, and reading). One shard holds nearly all the state.

1. After the restore, a follower ingests that shard's snapshot as one table of level 0, beside its old state. The compaction of that table gets `ENOSPC`.
2. That sets `is_drain_stalled`, which lets writes pass so that deletions can free space. The compactor sleeps for 500 ms.
3. Meanwhile the repair rewrites every file's inode, with its inline data, to reset the usage. Level 0 grows by up to the whole state.
4. Level 0 is merged as a whole, which now needs more than the free space. Each compaction fails, so the node cannot install the repair's snapshots.
   The repair [waits for these replicas](shards-resumed-before-replicas-and-usage.md).

**Attempt, not adopted.** It limited each write of a received snapshot to 1/64 of the disk, which changes only disks below 2 GiB. Debug builds, disks of 24 to 64 MiB:

| | Restores with a repair | Stalled | Failed compactions in the other runs |
|---|---|---|---|
| Unchanged | 19 | 2 | 186 |
| With the limit | 32 | 0; one exceeded a timeout of 35 s after it had resumed the shards | 6 |

It makes step 1 rare, but leaves the others. A fix has to bound level 0 by the free space while a drain is stalled, and still admit deletions.
A timeout would let shards serve with one replica, which has lost saved data before. Deleting the old state first would leave one copy during the transfer.

**Workaround.** After the disks were enlarged to 128 MiB, a second `repair` finished in 4 of 5 stalled clusters. In the fifth, no compaction failed any more,
but one node installed no snapshot of the new timeline before the timeout of 60 s, at a load average above 150. That is not traced.

**Test.** The manual reproduction `repair_finishes_on_full_metadata_disks_needs_root` repeats the restore, because the repair's writes must
arrive during step 2. Extended attributes did not show the bug; the repair does not rewrite them.
In 20 runs, the repair stalled in 6. In one more it exited with `request timed out` while a node's compactions failed, and in another with
`node is not the leader`. By reading, a call that finds no leader until its deadline returns the error of its last attempt, which can be
a follower's refusal. Why that shard had no leader is not traced. [CI does not run it](../restored-tests.md#bugs-that-need-a-race).
CI runs steps 2 to 4 on the store alone, where they need no race: `known_issue_overwrites_after_a_failed_compaction_return_their_space_needs_root`.
