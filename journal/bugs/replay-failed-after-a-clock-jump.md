# A replay failed without a conflict after a jump of the clocks

**Found by** an independent test by a model. It was a regression of the fix that compares ctimes for equality.

**Cause.** The client predicts the ctime after each logged operation, and the next operation requires it. The shard stores another one if the client's time or the inode's ctime is ahead of its own.

**Fix.** A replay compares each inode once, and none that it has created. Nobody else can change an inode within the replay's log entry.

**Second fix.** The first comparison could follow an own change that had none: a plain create before a claim in its directory, or an operation that was applied although its reply was lost.
The shard now records the log index up to which the owner had each write lease. An inode whose version is not above it has not changed since the operation needed no precondition, so no time is compared.
A predictable counter in the inode would have needed a new format of every inode. A ctime with each plain create would not have covered the lost reply.

**What remains.** A split directory has no version per partition, and packing raises the version of a file. Both fall back to the ctime.

**Tests.** `repeated_changes_of_one_inode_are_replayed_…`, `claim_after_a_plain_create_…` and `change_after_one_whose_reply_was_lost_…`.
