# A handled signal failed the request for a free lock

**Found by** an independent test by a model. `flock` gave `EINTR` while its commit of the file waited for a paused mount's lease.

**Cause.** After a signal, any attempt that took over 1 s counted as contended.

**Fix.** The mount first tests the lock, which needs no commit. A free lock is then requested without that limit. A test waits for a silent mount that has the grant, and `flock -w` has to end then.
So the lock counts as contended once the shard has answered ten other requests and not the test. In an outage the signal now takes up to `request_timeout`, also if the lock is held:
`flock -w 2` took 22 s instead of 3 s. The shard holds a waiter's request without a reply, so the mount does not know that it is queued. An early `Queued` reply [now tells it](signal-ended-a-lock-wait-late.md).

**Test.** `handled_signal_fails_no_request_for_a_free_lock`.
