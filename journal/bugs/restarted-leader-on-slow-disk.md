# A restarted leader never served if its majority needed a slow disk

**Found by** an independent test by a model.

**Symptom.** One of three metadata nodes was dead, and a sync on another took 1.6 s. After a restart, the third won the elections but served no group.

**Cause.** A restarted replica serves only after a comparison, which gave the commit of its entry 2 s. Each retry waited behind the sync of the previous one, so it needed two syncs.

**Fix.** Each wait of a round grows by the duration of the rounds that have failed in a row, up to 20 s. An unlimited wait would deadlock: if the majority needs a replica that
needs a snapshot, only a failed round releases that snapshot.

On real processes the groups then served, but two calls failed in the first 22 s.

**Test.** `restarted_leader_serves_although_its_majority_needs_a_slow_disk`.
