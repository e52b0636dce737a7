# A slow disk in the only quorum caused elections without end

**Found by** an independent test by a model. One of three metadata nodes was dead, and a sync on another took 4 s. Groups had no leader for 24 s, and calls failed.

**Cause.** The slow node handed over its leaderships, and the other one balanced them back. Each election needed the slow disk, and its timeout starts far below one sync.

**Fix.** A stalled write causes a handover only if the other voters form a majority. Leaders are not balanced while the active voters are a bare majority, so they can stay uneven until a node returns.

**A second cause.** Calls still failed in 5 of 150 seed offsets, without any election. A commit takes up to 12 s there. The renewal that starts a lapsed term needs one, and times out after 1.25 s, so the mount
no longer knew that its session was alive. The next change then waited for a term and for its own commit, in series. It now verifies its session with a renewal without a term, which needs no commit.

**What remains.** A call that needs two commits, such as a change under a lock whose term has lapsed, can still exceed `request_timeout`. An election for another cause still starts with a timeout below one sync.

**Test.** `slow_disk_in_the_only_quorum_changes_no_leader`. What remains has `known_issue_calls_of_several_commits_succeed_…`. A test of the restart failed a call on only 22 of 24 schedules, even with 75 restarts, so it is not kept.
