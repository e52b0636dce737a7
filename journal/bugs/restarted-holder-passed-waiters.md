# After `restart-mount`, a lock's holder passed the waiters for 10 s

**Found by** an independent test by a model. The holder took about 450 further turns. 0.5.0 has the bug too.

**Cause.** The saved state lacked the locks that other mounts wait for. Their recalls were acknowledged, so the shard repeated them only with the next long poll.

**Fix.** The state has them. That of 0.5.0 does not, so the delay remains once at that upgrade.

**Test.** `restarted_holder_passes_the_lock_to_an_earlier_waiter_at_its_unlock`.
