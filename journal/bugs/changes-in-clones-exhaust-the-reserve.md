# Changes in clones exhaust the reserve of full metadata disks (open for `chmod`)

**Found by** an independent test of the servers, run by a model.

**Symptom.** Metadata disks of 128 MiB already gave `ENOSPC`. 16 threads ran `rename` or `chmod` in 16 clones of 200 files, each with an extended
attribute of 60 kB. The usage rose from 53 MiB to over 120 MiB. After the renames, `ENOSPC` outlasted the deletion of all files and a restart.
After `chmod`, the cluster was unavailable.

**Cause.** An [earlier fix](clones-on-full-metadata-disks.md) let every materialization of a name use the reserves, including the space for
compaction, which was a regression. By reading, `chmod` materializes by inode, which has no admission, because a pin must not fail.

**Fix.** Names count toward the limited share of directories. No fix was attempted for `chmod`: the admission would have to know the operation.

**Cost.** Beyond that share, `unlink` in a clone fails again on full disks. `tree remove` of the whole clone works.

**Tests.** `renames_in_clones_leave_the_metadata_reserve_needs_root`,
`known_issue_sometimes_chmod_in_clones_leaves_the_metadata_reserve_needs_root` and
`known_issue_sometimes_many_files_of_clones_are_unlinked_on_full_metadata_disks_needs_root`.
