# A slow disk in the only quorum caused elections without end

**Found by** an independent test by a model. One of three metadata nodes was dead, and a sync on another took 4 s. Groups had no leader for 24 s, and calls failed.

**Cause.** The slow node handed over its leaderships, and the other one balanced them back. Each election needed the slow disk, and its timeout starts far below one sync.

**Fix.** A stalled write causes a handover only if the other voters form a majority. Leaders are not balanced while the active voters are a bare majority, so they can stay uneven until a node returns.

**What remains.** Calls still failed in 3 of 73 seed offsets of the simulator, without any election. In the one that was traced, each `RenewSessions` timed out after 1.25 s, probably because
it waited for a commit. A renewal should outlast that timeout. An election for another cause still starts with a timeout below one sync.

**Test.** `slow_disk_in_the_only_quorum_changes_no_leader`.
