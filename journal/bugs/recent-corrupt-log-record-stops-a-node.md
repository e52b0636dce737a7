# A corrupt log record of its last minute keeps a node from starting

**Found by** a test that a model wrote for the [skipping of corrupt records](metadata-log-was-never-scrubbed.md). Three nodes lose power, and each has another corrupt record, so each entry is intact on two of them. None starts.

**Cause.** A corrupt record does not show its group. So it can be the last vote or entry of any group without a later record, and the node must not forget either. One such node is replaced, but a majority stops the groups.

**Open.** These were analysed, and none was built:

| Option | Why not |
|---|---|
| Repeat all groups' records more often | It only shortens the minute |
| A digest of all groups' votes and last entries in each batch | It proves that no vote is lost, but needs a new log format, and entries after the checkpoint are still missing |
| Start with the log up to the gap, and vote only for a log that reaches the known last entry | Safe with that digest, and enough if an intact node has the longest log. With a gap on each node, nobody can lead |
| Fetch the missing entries from peers before joining | It would pass the test, but nodes that take part in no group would have to serve their logs. A mistake there loses acknowledged commits, whereas the refusal keeps all data |

**Test.** `known_issue_nodes_start_with_different_corrupt_records_of_their_last_minute`.
