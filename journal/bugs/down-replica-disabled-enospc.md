# With one metadata node down, a second disk filled without `ENOSPC`

**Found by** an independent test of the servers, run by a model.

**Symptom.** One of three metadata nodes was down, and another program used 60% of a second node's disk. The cluster filled that disk
and lost its quorum; reads and deletions gave `EIO`. A killed node had this effect before. Since
[a full node counts as down](hung-metadata-disk-kept-its-node-up.md), two disks with foreign data had it too, which was a regression.

**Cause.** Admission ignored the fullest disk among the nodes that are up, as if the groups had a majority without it.

**Fix.** The number of ignored disks is reduced by the largest number of down replicas in any group.

**Cost.** Until the replicas of a down node have moved, one full disk gives `ENOSPC`, even if the two nodes share no group.

**Test.** `disk_with_foreign_data_limits_changes_while_another_replica_is_down_needs_root`.
