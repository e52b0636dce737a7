# A restore from a file on a mount destroyed the file system

**Found by** an independent test of the operator's tools, run by a model. It wrote a backup of 230 MiB to a mount of the same cluster
and restored it from there, without any fault. The restore failed with `EIO`, and no command could recover the cluster.

**Cause.** A restore verifies the file, clears all shards, and then reads the file again. That read failed once the mount's lease had
ended, and the only copy of the backup had been in the cleared shards. A small backup passed from the cache. A `--scratch-dir` on a
mount has the same dependency, also for `repair`.

**Fix.** `backup restore` and `repair` refuse such a file or directory before they change anything, and `backup create` warns. That was
not enough: a second independent test read the file through an overlay of a mount, and lost it again. So a restore also copies the file
to the scratch directory first. The refusal stays, because an interrupted restore can be repeated only if its file still exists.

**Cost.** The scratch directory needs room for the copy. The mounts of other clusters are refused too, since the source of a mount need
not name its cluster. A restore through an overlay or a loop device completes, but cannot be repeated if it is interrupted.

**Tests.** `restore_and_repair_refuse_paths_on_a_mount`, `restore_reads_its_file_only_once`.
