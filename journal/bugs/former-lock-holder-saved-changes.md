# A mount that had lost a lock still saved changes

**Found by** two independent tests, of the mount and of recorded histories, run by a model. After a cut of 36 s, SQLite's
rollback journal was saved, and its playback undid another mount's 200 commits. Stores to a mapping of the locked file itself
replaced the next holder's synced bytes, and all calls succeeded.

**Cause.** Only the locked file's commits were bound to the lock's session, and only until the unlock. The journal has no lock,
and the kernel writes mapped pages back after the unlock.

**Fix.** The binding of single files is gone. A mount with a lock sends no change to any shard without a term of the lock's
session, and checks that before each retry too. After an expiry it reclaims its locks from rows that the shard keeps until it
grants a conflicting lock. If a row is gone, the mount is fenced. `restart-mount` keeps that fence while the lock is held.

| Rejected | Why |
|---|---|
| Fence at each expiry with a lock | A long pause would cost a machine its jobs although nobody wanted the lock |
| Fence only when the expiry is noticed | A commit in another shard opens a new session there and comes first |
| Evict the client in all shards before the lock passes | It needs no timing. But a shard cannot tell an unused grant from a held lock, and the grant would wait for every shard |

The first version killed the former holder with `SIGBUS`, because a fenced mount refused to load the page that it stored to. Open
files now still load their pages, and `msync` reports the loss.

What remains is a request that the network delays by 25 s, to a shard whose session outlasts that of the lock.

**Cost.** A lock that passes on during a pause now fences the whole mount. Before protocol version 4 is active, each expiry with a
lock does. While the shard of a held lock has no majority, the mount's changes fail in all shards. One new method and key prefix.

**Tests.** `former_holder_saves_no_other_file`, `holder_keeps_a_lock_that_nobody_took_after_its_session`,
`store_to_a_mapping_does_not_bypass_a_lost_lock`, `lock_that_passes_after_its_unlock_fences_no_mount_with_saved_changes`. `holder_that_lost_its_session_cannot_commit` and
`paused_lock_holder_is_fenced` expected the former holder to go on working, which was the bug. They now expect the fence.
An earlier test expected a loss although nobody took the lock. As `expired_session_loses_no_write_under_a_lock_that_nobody_took`, it now expects the data.

`former_holder_saves_no_other_file` fails in a build without the check of the lock's term and without the fence.
`store_to_a_mapping_does_not_bypass_a_lost_lock` fails with the processes of release 0.3.0.
