# A replaced leader with stopped clocks served old data

**Found by** an independent test by a model. A leader was paused for 0.5 s with its clocks stopped, and was cut off from its followers
together with a reader. All 18 opens after another mount's `close` returned the old bytes.

**Cause.** `leader_lease_reads` was on by default. Up to 112 ms of the lease remained after the pause, which a process cannot detect.

**Fix.** It is off by default, so each read waits for a round of heartbeats. A leader with the setting off also ignores the leases of
followers that still have it on. The cost is in [leader leases](../leader-lease-reads.md).

**Test.** `a_leader_that_was_replaced_while_its_clock_stopped_answers_no_read`.
