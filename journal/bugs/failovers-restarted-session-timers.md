# Each failover restarted the wait for a dead mount

**Found by** the simulator's seed searches. Successive leader crashes failed a change behind a dead lease holder with `EIO`, and
kept a dead owner's tree busy for 140 s.

**Cause.** Renewals are not logged, so a new leader had to assume that each session had just been renewed.

**Fix.** A leader logs the silence of a session that delays a change or has locks, ten times per lease term, and its successor
continues from there. A renewal is answered only after that record is removed. Time without a leader does not count, and a new
leader always leaves half a term before an expiry. Dating the revocations by the followers' clocks would need no record, but would
not survive a restart, and would count outages against the session.

The test also showed that a blocking lock request failed with `EIO` after 30 s of such failovers, because each restarted its long
poll within one deadline. It now continues while its session has a term.

**Cost.** Two small log entries per second in a shard that waits for a dead mount, and a key prefix of version 4.

**Tests.** `failovers_do_not_restart_the_lease_term_of_a_dead_mount`, `failovers_do_not_restart_the_session_timeout_of_a_dead_mount`.
The first passed without the fix until it asked for the current leader before each kill; it had kept killing the first one.
