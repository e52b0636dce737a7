# A copy of a damaged leader outvoted the intact replica

**Found by** an independent test of the servers, run by a model, which flipped bits in one node's memory and then replaced
another node's disk. 18 of 30 files were wrong afterwards, and the health was `ok`.

**Cause.** A snapshot waited for the leader's verification, but that stayed valid from the first pass after the start.

**Fix.** Each replica that begins to need a snapshot restarts the leader's verification. If the two remaining replicas differ, the
group stops and asks for `admin trust-replica`, since no majority exists. Not counting the copy's digest was rejected: that needs
the copy's origin to survive restarts, so a new record.

**Cost.** A snapshot starts one comparison pass later, which took 90 s for a shard of 2.65 GB in an
[earlier measurement](../replica-replacement.md).

**Left.** If no majority can compare without the receiver, the snapshot is still sent unverified after 2 s.

**Test.** `leader_that_is_damaged_while_it_runs_does_not_copy_its_state`.
