# A rollback without a reachable witness is served (open)

**Found by** reading, and shown in the simulator.

**Symptom.** All metadata disks return to an old copy while no reachable storage node or mount has seen the later commits. The old state is served.

**Why no fix exists.** Take two runs. In A the nodes stop, and start from their disks. In B they continue, acknowledge a commit to a mount, and
start from the disks of A while that mount is unreachable. Every reachable process has the same state in both runs, so it acts alike. It must serve in A,
where the mount can be dead for good. A synchronous witness would add a round trip and a sync to each commit, and
the argument then applies to that witness. See also the [options](../rollback.md#what-to-witness).

**Tests.** `known_issue_rollback_that_no_witness_has_seen_is_served`. A mount that returns late has [its own fix](late-mount-missed-a-rollback.md).
