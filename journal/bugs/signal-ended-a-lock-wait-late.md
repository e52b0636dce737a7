# A signal ended the wait for a held lock 20 s late in an outage

**Found by** an independent test by a model, as a regression of [another fix](signal-failed-a-free-lock.md). `flock -w 2` took 22 s.

**Cause.** After a signal the mount asked the shard whether the lock was contended, because a waiter got no reply before the end of its long poll.

**Fix.** The shard answers a new waiter with `Queued` once a holder has confirmed its lock, or an earlier waiter blocks it. A signal then ends the wait without a request.
That costs one more request per wait. A wait that starts in an outage still takes up to `request_timeout`, because the lock can be free.

**Test.** `waiters_learn_at_once_that_a_lock_is_held_and_never_that_an_unused_grant_is`. On real mounts, `flock -w 2` took 2.0 s.
