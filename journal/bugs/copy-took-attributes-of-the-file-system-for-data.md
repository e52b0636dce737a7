# Exports to XFS lost ACLs, and updates from Btrfs failed

**Found by** an independent test by a model.

**Symptom.** Root's second export to XFS removed ACLs, and a tree from XFS got a revoked ACL back in an export. An update failed at `btrfs.compression`.

**Cause.** Root copied and removed all names outside `system.`. XFS shows it each ACL again as `trusted.SGI_ACL_FILE` or `trusted.SGI_ACL_DEFAULT`.

**Fix.** Exports, updates, imports and publications share one list of what they copy. A tree that already has those names keeps them, but no export applies them, and a job with `--local-writes` gets a copy instead of an overlay.

**Test.** `acls_on_xfs_are_copied_under_one_name_needs_root`. Btrfs was checked by a script only.
