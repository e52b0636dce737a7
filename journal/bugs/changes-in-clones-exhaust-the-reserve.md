# Changes in clones exhaust the reserve of full metadata disks

**Found by** an independent test of the servers, run by a model.

**Symptom.** Metadata disks of 128 MiB already gave `ENOSPC`. 16 threads ran `rename` or `chmod` in 16 clones of 200 files, each with an extended
attribute of 60 kB. The usage rose from 53 MiB to over 120 MiB. After the renames, `ENOSPC` outlasted the deletion of all files and a restart.
After `chmod`, the cluster was unavailable.

**Cause.** An [earlier fix](clones-on-full-metadata-disks.md) let every materialization of a name use the reserves, including the space for
compaction, which was a regression. `chmod` materializes by inode, which had no admission, because a pin must not fail.

**Fix.** Names count toward the limited share of directories. So does the inode for a change of attributes or extended attributes, whose call
is still waiting. The leader logs the refusal like that of a create, also for a removal or a `rename`, which got `EIO` after 20 s before.
With the finder's `chmod` calls, the usage then rose from 52 to 53 MiB.

**Cost.** Beyond that share, `unlink`, `rename` and `chmod` in a clone fail on full disks. `tree remove` of the whole clone works.

**Second fix.** Other requests still materialized an inode without admission. Writable opens with a truncation exhausted the reserve in 21 of 21 runs, and so did
open files. Now [each materialization needs it](../materialization-admission.md).

**An unreliable test.** The tests of this bug sampled the disks' free space every 100 ms. On an idle machine, the one of open files saw no full disks in two attempts of 120 s.
The likely cause is that a node removes a failed table at once, so that a disk is completely full only for moments. They now also compare a counter, the materialized files, with all reserves.

**Tests.** `renames_in_clones_leave_the_metadata_reserve_needs_root`,
`chmod_in_clones_leaves_the_metadata_reserve_needs_root`, which was an expected failure,
`open_files_of_clones_leave_the_metadata_reserve_needs_root` and `truncations_in_clones_leave_the_metadata_reserve_needs_root`, which were too,
`locks_in_clones_leave_the_metadata_reserve_needs_root`, the simulator's `attached_trees::full_disks`, and
`known_issue_many_files_of_clones_are_unlinked_on_full_metadata_disks_needs_root`.
