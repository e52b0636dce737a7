# A mount of 0.5.0 kept a barrier that it could not lift

**Found by** an independent test by a model. After a long pause beside a failover, the mount's next change in a shard failed with `EIO`, however much later it came.

**Cause.** Only a leader's memory has the release of a session, so its successor raised a barrier for the silent mount.

**Fix.** A renewal of such a mount lifts the barrier, which gives the state that the exemption would have. A change that overtakes that renewal still fails.

**Test.** `renewal_lifts_a_barrier_only_for_the_previous_release`.
