# The tree of a dead owner gave `EBUSY`

**Found by** a check of the promises, run by a model. For 30 s after a machine's death, other mounts got `EBUSY` in its owned trees, and
for the files that it had just moved out of them, although all nodes were up.

**Cause.** A dead owner cannot be told from a paused one, so the shard refuses these requests until the session ends. The client passed
that refusal on.

**Fix.** The client repeats a refused read or change twice per second, for at most two `session_timeout`s. Snapshots and prefetches
still fail at once, since a capture would keep its other directories frozen.

**Cost.** Such a call holds its directory's kernel lock meanwhile, so other changes of that directory on that mount wait too. That
blocked `tree take-over` in the first version, because a mutating command takes that lock. Sending it through the parent directory failed
for the same reason, as an independent test showed. It now first ends a silent owner's ownership with a command that takes no lock.

**Tests.** `calls_in_the_tree_of_a_dead_owner_succeed` is the former expected failure. Three tests that expected `EBUSY` now expect a call
that stays pending. The workload `owned-trees` takes a tree over after a wait instead of a refusal, and accepts no refusal at its end.
