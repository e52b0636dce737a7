# A rollback loses the files that were repacked since

**Found by** an independent test by a model. After `accept-rollback` from a copy of the metadata disks, unchanged files gave `EIO`, and `repair` had reported no finding.

**Cause.** The copy refers to stripes that repacking has replaced and the collection has deleted. Only the lost log entries knew the new ones.

**Fix.** Each move stores a record on the storage nodes, which `repair` follows. A record also lists the earlier locations of its bytes, without which an appended file was lost after two moves. See [the options](../move-records.md).

**Left.** Moves from before version 6 was active have no record. Nothing but the lost log entries knew their stripes, so no fix is possible. A record omits the oldest moves beyond about 30,000 ranges.

**Tests.** `accepted_rollback_keeps_files_that_were_repacked_since`, which was an expected failure, `accepted_rollback_follows_several_moves_and_gives_no_file_later_bytes`,
`accepted_rollback_keeps_the_earlier_bytes_of_appended_files`, `accepted_rollback_keeps_an_appended_file_that_has_moved_twice`, `accepted_rollback_to_any_copy_keeps_…`,
`pack_whose_move_record_is_lost_is_compacted` and `repair_stops_if_storage_nodes_fail_after_listing_their_move_records`.
For what is left, `known_issue_accepted_rollback_keeps_files_that_the_previous_release_has_repacked`.
