# A barrier fenced a healthy mount of 0.5.0

**Found by** an independent test by a model, as a regression of [the barriers](../lock-barriers.md). The mount unlocked a file, was cut off for longer than `session_timeout`, and recovered.
When another mount took that lock at any later time, the first one was fenced in an owned tree, and got `EIO` elsewhere, in 5 of 5 runs.

**Cause.** The return of the idle grant was lost, so the shard kept it as expired. Its takeover raised barriers for all sessions of that client, also for later ones, and 0.5.0 cannot lift a barrier.

**Fix.** The sessions of such a mount get no barrier, so it keeps only the guarantee of its own release. A failover needed [a second fix](previous-release-kept-a-barrier.md).

**Test.** `barrier_stops_the_sessions_of_its_client_that_are_not_exempt`.
