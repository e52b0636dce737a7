# With one metadata node down, a second disk filled without `ENOSPC`

**Found by** an independent test of the servers, run by a model.

**Symptom.** One of three metadata nodes was down, and another program used 60% of a second node's disk. The cluster filled that disk
and lost its quorum; reads and deletions gave `EIO`. A killed node had this effect before. Since
[a full node counts as down](hung-metadata-disk-kept-its-node-up.md), two disks with foreign data had it too, which was a regression.

**Cause.** Admission ignored the fullest disk among the nodes that are up, as if the groups had a majority without it.

**Fix.** The number of ignored disks is reduced by the largest number of down replicas in any group.

**Cost.** Until the replicas of a down node have moved, one full disk gives `ENOSPC`, even if the two nodes share no group.

**Test.** `disk_with_foreign_data_limits_changes_while_another_replica_is_down_needs_root`.

## The same failure before the node is declared down

That test failed in 3 of 16 runs, each time with `EIO`. In the logs, the disk was full within 4 s of the nodes' start, and the controller
declared the killed node down only after that, or never, because it had lost its own majority. `status` shows a node as down earlier than the map does.

**Causes.**

1. Admission counted a replica as present until the map said otherwise, so the failure detector's timeout decided the result.
2. While a disk was tolerated, a round's budget was an eighth of the other disks. One round could then fill the disk after a node had died.
3. A round that a node did not answer within 500 ms ignored that node's disk, even if no majority was left without it.

The logs show the first. The other two were found by reading.

**Fix.** Only a report in this round counts as a replica's presence. Without a majority of reports, the last report of each silent node that is up
applies. A round's budget follows the smallest disk that is not exhausted, tolerated or not, with that disk's reserve as the lower limit.

**Cost.** While another program nearly fills a tolerated disk, the cluster admits an eighth of that disk's reserve per round.

**Tests.** `full_disk_is_tolerated_only_while_the_other_replicas_answer` and `no_round_fills_a_tolerated_disk_at_once`.
