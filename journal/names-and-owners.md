# Half renames, dead directories and former owners

[kernel-coherence.md](../docs/design/kernel-coherence.md) has the rules. Kernel references are to Linux 6.1 and 6.12. All times are
virtual times of the simulator.

## Half of a rename

**Problem.** A lookup could overtake the revocation of the same mount. Between shards, the target appeared before the source's
revocation was complete.

| Option | Result |
|---|---|
| Delay only a read whose directory has changed since the revocation | Failed: only the executor's copy of the state has `recent_changes`, so nothing waited |
| Put the revocations into the reply | Not built. It needs four new methods, and would skip the wait for unconfirmed replies |
| Answer a revoked cache from the earlier state | Not built. It needs old versions of entries, also after a failover |
| Delay every read of names until the client has dropped its revoked leases | Chosen. It is the [first failed attempt](bugs/reply-overtook-revocation.md) |

`kernel-names` now reads both names during a rename. It caught half of one in 2 of 80 healthy seeds without the rule, and in none
of 80 with it. The median of a seed's longest call rose from 163 to 202 ms with visible callers, and stayed at 148 ms with hidden ones.
The share of `stat` calls that the kernel answered stayed at 59% and 54%.

On real mounts with a revocation that is delayed by 100 ms, 0.4.0 showed neither name in 4 of 4 rounds, and this rule in none.

**The stall.** The earlier attempts were given up for a stall of two lease terms. That was not theirs: 4 of 39 seeds with hidden system
calls had it without the rule, and 6 of 40 with it. A rename between directories holds one lock while it waits for the other, whose holder's
reply waits for the revocation. The mount gives up its wait for the first lock after 100 ms. The rename's GETATTR then waits for a reply whose
thread is queued behind it.

No probe tells a held lock from a starved reader with a queued writer, so the mount cannot answer that GETATTR. It can fail it, as it did after
two terms. It now does so at once for the oldest request of the threads that were blocked when the wait ended. A wrong guess gives an `fstat`
`ESTALE` sooner. Counting only uninterruptible threads left 5 of 60 seeds; each passed once threads with a pending request counted too.
With starved threads, a mark that outlasted its call failed an `fstat`. So it now ends after two GETATTRs, and counts only in the first 200 ms of a
GETATTR, while the threads of the unconfirmed replies are blocked.

## Dead directories

**Problem.** `vfs_rmdir` and `vfs_rename` set `S_DEAD` on the inode that the call has looked up. The mount guessed that inode from the order of
lookups, and proceeded without a check if the call could not be repeated.

The table of rename sources already bounds what a call can have found under a name. The removal now runs only if at most one of those directories
still exists, and the shard checks that one. This replaced the records of displacements and the aliases of dead directories. It adds a query only after
a race. `ESTALE` reached the caller in 1 of 960 simulated races, and in none of 180 on real mounts. With only the mount's last record of the name,
the simulated test fails in its 21st round.

## Former owners

**Problem.** `setattr_prepare` uses the cached owner, and the mount permitted whatever `/proc` could not refute.

| Option | Result |
|---|---|
| `ESTALE` for each call after a remote `chown` | [Failed before](bugs/former-owner-kept-its-rights.md): `touch` and `cp -p` use a descriptor |
| Accept the kernel's check once it has the new owner | Wrong: a `stat` can refresh the inode between the check and its request |
| Accept it once the inode lock has been free after that, and else use `/proc` or `ESTALE` | Chosen. The GETATTR of an `open` runs two helpers, once per remote `chown` of a cached inode |

**Setid bits.** The check precedes the commit, so a `chmod` can commit after another mount's `chown`. For most modes that equals the opposite order,
but a `chown` clears the setid bits. A loop of `fchmod(04755)` left a setuid file of root in 13 of 20 rounds, and uncommitted data widened the race to a second.

The first fix cleared the bits in a second commit, so the file was setuid for the new owner in between. The change now
[carries the checked owners](conditional-changes.md).

## Not changed

| Case | Reason |
|---|---|
| `EINVAL` for a move into a former child | `do_renameat2` decides from the dentries that `lock_rename` finds, and sends no RENAME. Only a lookup of the new path moves a dentry, and `__d_unalias` only tries its locks. The call has no effect |
| A squashed root's `stat` | `generic_permission` lets root search any directory, and `statx` with `AT_STATX_DONT_SYNC` sends no GETATTR. Only a LOOKUP could be refused, so each walk through a private directory would cost every user a request. `lookup_fast` answers a refused revalidation with `d_invalidate`, which detaches the owner's mounts and fails its `getcwd`. Only `ENOMEM` and `EINTR` keep the dentry |
| `exec` of root's unreadable program on a squashed mount | `execve` reads it with the same READ requests as `read`, on a machine whose root must not have the bytes. The call fails with `EACCES` |
