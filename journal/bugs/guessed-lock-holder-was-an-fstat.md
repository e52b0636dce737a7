# The guess of a lock's holder failed an `fstat`

**Found by** the simulator: `missing_knowledge_of_calls_gives_no_stale_answer` failed at 4 of 45 seed offsets.

**Symptom.** A hidden caller's `fstat` of a directory got `ESTALE` within 200 ms.

**Cause.** The mount took its GETATTR for that of a deadlocked lock holder, although the thread had started another call since the revocation, or the lock was about to be released.

**Fix.** The guess has [four more conditions](../hidden-lock-holders.md#what-remains). That makes the error rarer, and does not remove it.

**Cost.** A real deadlock lasts at least 10 ms longer.

**Test.** `fstat_succeeds_while_the_guessed_holder_releases_the_lock`.
