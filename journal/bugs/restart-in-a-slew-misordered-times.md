# A restart of all metadata nodes during a slew misordered times

**Found by** an independent test by a model. The clocks had gone back by 8 s, and all metadata nodes restarted while the cluster's time was catching up. For 15 s, a fifth of the new files were older than their predecessor on another mount, by up to 0.2 s.

**Cause.** The course of the slew was only in memory. The new leader continued from the last time of its shards, while the mounts had gone on during the outage. Each stepped back at its own synchronization.

**Fix.** Each node [stores the slew](../times.md#a-restart-during-a-slew), and resumes it when it starts its first leader.

**Left.** If the clocks jump during the restart, or before the nodes have stored the slew, nothing on the nodes measures the outage. Only running mounts know the time then.
Asking them was not built, because it only shortens the disorder to 5 s.

The fix has a cost, which another independent test found. If the clocks are corrected forward during the restart, the nodes take that step for the length of the outage, and times are ahead by up to half of the jump.
The nodes cannot tell the two apart, and times that are ahead stay in order, so the fix stays. That test also saw the time follow one clock that was 500 s ahead after such a restart, with and without the fix. No fix of that was tried.

The first report also had a mount of 0.5.0, which ignores the slew and steps back at each synchronization. With it, inversions of up to 2 s remain, and they need no restart.

**Tests.** `times_stay_ordered_across_a_restart_…`, and for what is left `known_issue_times_stay_ordered_if_the_clocks_jump_back_during_a_restart` and `known_issue_times_follow_clocks_that_are_corrected_during_a_restart`.
