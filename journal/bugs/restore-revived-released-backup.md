# A restore revived a released backup

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A restore onto empty metadata disks listed a released backup as retained if a storage node was down or had missed the release. A rebuild
could then wait for a stripe of which only that node had a fragment.

**Cause.** Empty disks know of no release. The restore inferred one only from a stripe that lacked all its fragments.

**Failed attempt.** It inferred a release from more missing fragments than parity. That [deleted a retained backup](restore-released-backup-beside-outdated-disks.md).

**Fix of the stall.** The restore abandons such a stripe, so no rebuild waits for it. That needs protocol version 4.

**Fix of the listing.** A release now leaves a record on every storage node that answers, and a restore asks them wherever a shard is not intact.
A plain set of released ids would delete a backup that was released and then restored, so a restore records an event too, and the higher log index wins.
A lost record only lists the backup again. A release waits up to 2 s for a silent node. Tests: `restore_on_empty_disks_releases_again_…` and
`released_backup_that_was_restored_since_stays_retained`.

**The stall with two silent nodes.** An independent test, run by a model, showed that it remained for a stripe of 2+2 if two of its nodes were down
during the restore, and one had missed the release. The restore now marks a stripe as unverified if it lacks a fragment and is unreadable. Its shard abandons
it once all sources have listed their slots, fewer than k have it, and only backups keep it. Nothing is deleted. Counting silent nodes as missing was rejected,
because a rebuild would drop their fragments. Abandoning without the mark was rejected, because it would hide a later loss in a retained backup.

**Tests.** `no_rebuild_waits_for_a_released_backup_that_a_restore_lists_again`, `no_rebuild_waits_for_a_released_backup_after_a_restore_without_two_nodes`
and `rebuild_waits_for_silent_nodes_that_complete_a_stripe_of_a_retained_backup` in the simulator.
