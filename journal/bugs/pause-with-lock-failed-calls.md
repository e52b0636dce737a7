# A pause with a lock failed the calls in flight

**Found by** an independent test of the mount, run by a model. With one unrelated lock held, a pause beyond `session_timeout` failed
`fsync`, `rename` and `rmdir` with `EIO`. It was a regression of [the fix for lost locks](former-lock-holder-saved-changes.md).

**Cause.** The end of the lock's term cancelled each call, and with it the reply that had arrived during the pause. The repetition met
an expired session, which no longer has the result.

**Fix.** After a pause the call is only suspended while the locks are verified, and the pause does not count towards that deadline.
Without a pause it is still cancelled, because in an outage it can hold a lock that other calls need.

**Test.** `reply_that_arrives_during_a_pause_of_a_holder_is_used`.
