# A replay failed without a conflict after a jump of the clocks

**Found by** an independent test by a model. It was a regression of the fix that compares ctimes for equality.

**Cause.** The client predicts the ctime after each logged operation, and the next operation requires it. The shard stores another one if the client's time or the inode's ctime is ahead of its own.

**Fix.** A replay compares each inode once, and none that it has created. Nobody else can change an inode within the replay's log entry.

**Second fix.** The first comparison could follow an own change that had none: a plain create before a claim in its directory, or an operation that was applied although its reply was lost.
The shard now records the log index up to which the owner had each write lease. An inode whose version is not above it has not changed since the operation needed no precondition, so no time is compared.
A predictable counter in the inode would have needed a new format of every inode. A ctime with each plain create would not have covered the lost reply.

**Third fix.** A split directory has no version per partition, and packing raises the version of a file, so both fell back to the ctime. The simulator
fenced the owner in those cases, and in two more that reading had missed: an own change that the shard applies after a takeover, and a replay that needs a second log entry.
Each raises a version without another client. The shard now records a [baseline](../../docs/design/write-leases.md#replay) then. It is valid only for one exact version, so a
site that forgets it causes a comparison of ctimes, and never hides a conflict.

| Rejected | Why |
|---|---|
| Store exactly the ctime that the client predicts | A client could then set any ctime, and mounts of 0.5.0 predict differently |
| Mark the changes of other clients | A forgotten site would lose their data |
| Pack no file below an ended lease | The records of a dead owner never end, so its files would stay in the metadata |

**Cost.** The purge of an inode reads one more key.

**Tests.** `repeated_changes_of_one_inode_are_replayed_…`, `claim_after_a_plain_create_…`, `change_after_one_whose_reply_was_lost_…`, `packing_of_a_file_is_no_conflict_…`,
`claim_in_a_split_directory_is_replayed_…`, `own_change_during_a_takeover_…` and `replay_continues_in_a_second_log_entry_…`.
