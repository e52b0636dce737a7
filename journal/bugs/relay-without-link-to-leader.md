# A broken link between two metadata nodes failed changes that need both

**Found by** a seed search of the simulator. A mutation of the clones workload timed out while one link between two
leaders was broken.

**Cause.** The caller chose as its relay a follower that could not reach the leader either. Each failure restarted the
wait for a relay, which could end at the same follower again.

**Fix.** A failed relay is dropped, but the reports that the leader is alive are kept. So the next follower that names
it takes over at once.

**Test.** `follower_that_hears_the_leader_but_cannot_reach_it_does_not_stay_the_relay`.
