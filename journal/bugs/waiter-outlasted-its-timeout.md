# `wait-for --timeout 2s` took 17 s in an outage

**Found by** an independent test by a model. All metadata nodes were paused.

**Cause.** The last check of the path, after the timeout, waited for the mount's deadline.

**Fix.** That check runs on a thread, for at most 5 s. The end of the process ends its call.

**Test.** `waiter_ends_at_its_timeout_in_an_outage`.
