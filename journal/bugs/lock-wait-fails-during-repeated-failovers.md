# A lock wait failed during repeated failovers

**Found by** an independent test of the core, run by a model.

**Symptom.** With one metadata node restarting every 3 s, 2 of 24 blocked `flock` calls got `EIO`. None did at 5 s, and all did in 0.3.0.

**Cause.** Each failover restarts the long poll, so the call reaches its deadline. `wait_for_reservation` repeats it after `Timeout`. But if the deadline
falls between two probes of a search for the leader, the call returns the last probe's error instead.

**Fix.** Any transient error after a whole long poll counts as a timeout. The wait still fails once the lease term has ended.

**Test.** `repeated_failovers_do_not_fail_a_waiting_request`. Two earlier versions passed without the fix, because a request was outstanding at the deadline.
