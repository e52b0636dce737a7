# Other mounts missed the completed changes of a silent mount

**Found by** a check of the promises, run by a model. A mount's `unlink` returned, the mount was cut off, and 5 s later another mount
still found the file. A conflict or a split of the directory in that time fenced the first mount.

**Cause.** Any directory that one mount used alone had write-back, and its write lease ended with the term. Only the silent mount knows
its changes, so the others can either wait or answer wrongly.

**Fix.** By default only owned trees have write-back. There the others wait. `workspace run` owns its workspace, so jobs keep their
speed. The earlier behavior is `unowned_write_back = true`, which the scenarios of the operation log and 30% of the simulator's seeds use.
In the other seeds, the workload `kernel-names` now expects each change to be visible at its return, without an `fsync`.

Rejected: treating every write lease as an owned one. Each dead mount would then block its directories for 30 s instead of 5 s.

**Cost.** Release 0.3.0 with `exclusive_leases` on and off, over loopback at a load of 130 on 32 cores, three alternating runs, in seconds:

| Outside an owned tree | With write-back | Without |
|---|---|---|
| `rm -rf` of 1,000 files | 0.15, 0.11, 0.17 | 3.67, 3.76, 3.71 |
| untar of them | 8.5, 8.1, 9.4 | 8.0, 8.4, 9.6 |
| 500 shell redirections | 4.5, 3.8, 4.1 | 4.0, 3.7, 4.6 |

**After `session_timeout`.** An ownership ends then, and the owner counts as crashed: other mounts see a prefix of its changes, as ext4 shows one after a
power failure. No other machine has the rest, so the only alternative is to refuse the tree until an operator takes it over. That was rejected, because each dead
machine would then fail the retries of its jobs, and [callers reported that](dead-owner-gave-ebusy.md) as a bug. A job is safe because its
final `fsync` or `tree release` succeeds only after the whole replay.

A test of that rule found that a replay could fence its mount although no other mount had changed anything. Its own creates took the directory past
`directory_split_entries`, no lease held the split back any more, and the split refused the remaining operations. A replay now starts no split.

A split by other mounts still fences the owner, with nothing saved lost. It needs their creates in that directory, which fence any claim there anyway. Not built:

- A replayed removal has to compare the inode's ctime, remove an entry in another shard and advance the log's position in one step.
  No transaction does that.
- Deferring the split only moves the limit, because a directory of over 32,768 entries can no longer split.

**Tests.** `other_mounts_see_an_unlink_of_a_silent_mount` (the former expected failure, with the default settings),
`only_owned_trees_have_write_back_by_default`, those in `expired_owners.rs`, and `former_owner_replays_more_entries_than_a_split_needs`.
