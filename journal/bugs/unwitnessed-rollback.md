# A rollback without a reachable witness is served (open)

**Found by** reading, and shown in the simulator.

**Symptom.** All metadata disks return to an old copy while no reachable storage node or mount has seen the later commits. The old state is served.

**Why no fix exists.** Take two runs. In A the nodes stop, and start from their disks. In B they continue, acknowledge a commit to a mount, and
start from the disks of A while that mount is unreachable. Every reachable process has the same state in both runs, so it acts alike. It must serve in A,
where the mount can be dead for good. A synchronous witness would add a round trip and a sync to each commit, and
the argument then applies to that witness. See also the [options](../rollback.md#what-to-witness).

**A part that can be fixed, and is not.** A mount that returns after the shards have passed its index notices nothing. Comparing terms is not enough,
because the restored group repeats those too. It needs a random id per term in each reply, and a table of those ids in each shard. That was not attempted.

**Tests.** `known_issue_rollback_that_no_witness_has_seen_is_served` and `known_issue_mount_that_returns_late_notices_an_unwitnessed_rollback`.
