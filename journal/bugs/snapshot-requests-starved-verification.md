# Repeated snapshot requests could keep a leader from sending any

**Found by** an independent test of the servers, run by a model, as a lead from reading.

**Cause.** Each replica that began to need a snapshot restarted the leader's verification, for which all snapshots wait. A node that kept
rejoining more often than a pass takes blocked the replacement of every other replica.

**Fix.** A request starts a verification only if none is running. The ranges that a running one has confirmed are no older than those of any pass.

**Test.** `repeated_snapshot_requests_do_not_prolong_the_verification`.
