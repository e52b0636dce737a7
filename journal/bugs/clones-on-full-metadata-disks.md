# Files of a clone could not be deleted on full metadata disks

Found by an independent test of the operator's tools, run by a model. `rm` in a clone gave `EIO` after 20 s or `ENOSPC`, `tree remove` of
a subdirectory gave `ENOSPC`, and `admin fsck` aborted. 0.3.0 has it too.

**Cause.** These calls first materialize a name or a directory, which was admitted like a create.

**Fix.** Names ([at first unlimited](changes-in-clones-exhaust-the-reserve.md)) and directories may use a quarter of the reserve for deletions until space is
available again. Without that limit, listings could fill the space that the store needs to compact.

**Limit.** Beyond that share, the first listing of a changed directory of a clone, and so `admin fsck`, still fail with `ENOSPC`. A complete
fix has to merge the image with the stored entries for a listing. A node that restarts gets its share again.

**Test.** `clones_on_full_metadata_disks_can_be_checked_and_removed_needs_root`. For the limit,
`known_issue_large_changed_clone_is_listed_on_full_metadata_disks_needs_root`.
