# A pause of the metadata nodes expired the sessions of live mounts

**Found by** an independent test of the core, run by a model. It paused all metadata nodes for just over `session_timeout`, as a
frozen host does. With 18 shards, about one pause in six expired a live session, and 2 of 24 passed a lock on and fenced its holder.

**Cause.** A leader that keeps its term adds its own pause to each session's timer. It measured that pause only around the sleep
between two maintenance rounds, so one that began while a round waited for a commit counted as the mounts' silence.

**Fix.** The leader records a tick every 200 ms, also during a round, and once more when it compares the timers. Counting the whole
round as a pause would be simpler, but slow commits would then prolong the wait for a dead mount. The controller's timers and those of
temporary trees already count ticks.

**Cost.** None was measured.

**Test.** `pause_of_all_metadata_nodes_during_a_commit_expires_no_live_session`. Its first version passed without the fix, because a
simulated mount renews before the next round. It now keeps the mount silent for 1 s after the nodes have resumed.
