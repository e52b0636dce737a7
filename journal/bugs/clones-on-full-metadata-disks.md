# Files of a clone could not be deleted on full metadata disks

Found by an independent test of the operator's tools, run by a model. `rm` in a clone gave `EIO` after 20 s or `ENOSPC`, `tree remove` of
a subdirectory gave `ENOSPC`, and `admin fsck` aborted. 0.3.0 has it too.

**Cause.** These calls first materialize a name or a directory, which was admitted like a create.

**Fix.** Names ([at first unlimited](changes-in-clones-exhaust-the-reserve.md)) and directories may use a quarter of the reserve for deletions until space is
available again. Without that limit, listings could fill the space that the store needs to compact.

Beyond that share, the first listing of a changed directory still failed. On full disks the leader now merges a page of the image with the stored entries.

**Limit.** `admin fsck` compares listings with the stored inodes, so it still materializes, and fails beyond the share. So does the listing of a directory
with hard links, whose ids depend on the first stored name. A node that restarts gets its share again.

**Tests.** `clones_on_full_metadata_disks_can_be_checked_and_removed_needs_root`, `large_changed_clone_is_listed_on_full_metadata_disks_needs_root` and
`large_changed_directory_is_listed_without_being_stored`. For the limit, `known_issue_large_changed_clone_is_checked_on_full_metadata_disks_needs_root`.
