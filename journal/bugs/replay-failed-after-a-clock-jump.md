# A replay failed without a conflict after a jump of the clocks

**Found by** an independent test by a model. It was a regression of the fix that compares ctimes for equality.

**Cause.** The client predicts the ctime after each logged operation, and the next operation requires it. The shard stores another one if the client's time or the inode's ctime is ahead of its own.

**Fix.** A replay compares each inode once, and none that it has created. Nobody else can change an inode within the replay's log entry.

**What remains.** The first comparison can follow an own change that had none: a plain create before a claim in its directory, or an operation that was applied although its reply was lost.
Accepting any earlier ctime is what lost another mount's commit before. The fix needs a counter of changes in the inode that the client can predict, and so a new format.

**Test.** `repeated_changes_of_one_inode_are_replayed_…`, and `known_issue_claim_after_a_plain_create_…`.
