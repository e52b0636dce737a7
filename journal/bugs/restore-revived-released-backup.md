# A restore revived a released backup

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A restore onto empty metadata disks listed a released backup as retained if a storage node was down or had missed the release. A rebuild
could then wait for a stripe of which only that node had a fragment.

**Cause.** A stripe counted as deleted only if all its fragments were missing.

**Fix.** It counts as deleted if more fragments are missing than it has parity, in two consecutive checks. As
[before](restore-took-lost-stripe-for-release.md), that proves a release only if no storage node was ever lost. It now also proves none if the restored
backup lacks a stripe itself. After the loss of a node the stripe is [abandoned](restore-forgot-accepted-loss.md) instead, so no rebuild waits for it.

**Cost.** Each such stripe is checked twice.

**Open.** In a cluster that has ever lost or removed a storage node, the released backup is listed until it is released again. Telling a deletion from a
loss needs a record of the release outside the metadata disks: `known_issue_restore_keeps_a_backup_released_after_the_loss_of_a_storage_node`.

**Tests.** `restore_keeps_a_backup_released_although_a_node_has_missed_the_release` and
`no_rebuild_waits_for_a_released_backup_that_a_restore_lists_again` in the simulator.
