# Backup, restore and repair

A group that lost all its disks lost the file system. Cold copies of data directories needed a full stop, kept no stripes, and had an old map.

## Options

| Question | Chosen | Rejected, without being built |
|---|---|---|
| What a backup holds | The raw keys of each shard | A snapshot of the root: limited to 2 million inodes, and without quotas, other snapshots and inode numbers |
| Consistency | Pause all executors for one round of requests | Markers on the messages between shards: they miss causality through clients |
| Retention | A reference that is taken when the last other one goes | A hold per stripe costs a write per stripe and backup. A filter in the collector turns garbage back into data while it is being deleted, and rebuild skips garbage |
| Repair | Offline, on a copy, recomputing all derived state | Online steps for each kind of damage: each races with clients |

## Wrong guesses

- The first design passed a released backup's references to any backup whose sessions covered the stripe. With overlapping daily backups no stripe would ever be freed. They go to older backups only.
- A rolled-back controller looked harmless, because inventories are compared. In seed 2 of `--procedure lost-majority`, about 90 slots had moved after the controller's disk was copied, and
  the cluster never became healthy. `accept-rollback` now takes the newest map of the storage nodes, as a restore does.
- A rolled-back shard called every stripe without a record dead, although a clone in another shard could use it. It also reused transaction numbers, for which other shards had recorded results.
- Stopping the garbage collector seemed enough to let mounts work before the repair. But a rollback restores the old name of a renamed file with a link count of 1, and unlinking it deleted the file.
  The shard now refuses reads too: a user who saw both names could delete the other. A flag in the cluster map would also stop intact shards, but it arrives late and can be rolled back itself.
- Writing the backup's map from the request handler raced with the founding loop for the same temporary file. The handler now only offers the map.
- Owned trees gave `EBUSY` after a recovery, which ends every mount. The repair now ends ownership.

## Measurements

One run of a debug build with 3 metadata and 6 storage nodes on one machine at load 18 to 29, with 303,000 inodes:

| Command | Time | Peak memory |
|---|---|---|
| `backup create` (48 MiB) | 1.8 s | 42 MiB |
| `backup restore` over the same state | 15.9 s | 47 MiB |
| `repair` | 9.3 s | 422 MiB |

A client that rewrote one file in a loop had a maximum latency of 19 ms during the backup, and of 10 to 18 ms in the other seconds.
The repair's memory ruled out billions of inodes, so its copy is now [in temporary files](recovery-memory.md).
