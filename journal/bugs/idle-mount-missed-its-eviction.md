# An evicted idle mount was not shown as fenced

**Found by** an independent test of recorded histories, run by a model. `status` and the metric showed no fence for up to 30 s.

**Cause.** A renewal only learns that its session has ended, and the mount opened a new one after `session_timeout`.

**Fix.** An expiry starts that round at once, at its usual rate.

**Test.** `idle_client_learns_of_its_eviction_within_a_term`.
