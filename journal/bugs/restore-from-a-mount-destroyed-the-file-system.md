# A restore from a file on a mount destroyed the file system

**Found by** an independent test of the operator's tools, run by a model. It wrote a backup of 230 MiB to a mount of the same cluster
and restored it from there, without any fault. The restore failed with `EIO`, and no command could recover the cluster.

**Cause.** A restore verifies the file, clears all shards, and then reads the file again. That read failed once the mount's lease had
ended, and the only copy of the backup had been in the cleared shards. A small backup passed from the cache. A `--scratch-dir` on a
mount has the same dependency, also for `repair`.

**Fix.** `backup restore` and `repair` refuse such a file or directory before they change anything, and `backup create` warns. Copying
the file to the scratch directory first was considered and rejected: after an interruption, the restore could not be repeated.

**Cost.** The mounts of other clusters are refused too, since the source of a mount need not name its cluster. A file system on top
of a mount, such as an overlay or a loop device, is not recognized.

**Test.** `restore_and_repair_refuse_paths_on_a_mount`.
