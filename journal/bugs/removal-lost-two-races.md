# `rmdir` got `ESTALE` beside moves of its directory

**Found by** the simulator, in 1 of 960 races with one move. With a mount that kept exchanging the directory, a quarter to a half of the calls failed.

**Cause.** The kernel marks the directory that it has looked up as removed, so the mount [refuses the call](moved-directory-appeared-empty.md) if the name now has another one.
The kernel repeats it only once, and the repetition had to win the same race.

**Fix.** The repetition's LOOKUP gets an alias that no other reply has. The mark then harms nobody, and the removal needs no condition. The parent's names get no timeout for 1 s,
because a name that another thread has cached is one more directory that the call can have found. That time only avoids a refusal, and the check stays.

**What remains.** Requests from outside the mount's PID namespace have no thread id, so the mount cannot recognize the repetition. By reading, the call can also fail if its
first attempt has ended at a move of a dentry.

**Tests.** `removal_outlasts_repeated_exchanges_of_its_directory`, `known_issue_removal_without_a_thread_id_outlasts_repeated_exchanges`.
