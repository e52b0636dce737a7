# A snapshot was charged to the directory that took its source's name

**Found by** an independent test of clones and snapshots, run by a model. After `snapshot create current x; mv current
previous; mkdir current`, the empty directory was charged and gave `EDQUOT`. A test of restores found the same after a
repair.

**Cause.** The charge begins in the background, and again after a repair. Each time it resolved the path of the source
anew.

**Fix.** It uses the directory ids that the snapshot has recorded. Snapshots from before protocol version 3 have none,
and still use the path.

**Test.** `snapshot_is_charged_to_its_source_although_another_directory_takes_the_name`.
