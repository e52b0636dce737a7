# Open bugs, and what is left to try

The [README](../README.md#known-issues) lists the open bugs with their tests. This page has the state of the attempts.

## With a fix left to try

| Bug | Next attempt |
|---|---|
| Concurrent appends into a dirty mapped page lose records | Two causes are fixed. The test still fails in 2 of 5 runs, which is not traced |
| Needless fences, `EIO` for a free lock, slow returns of locks, the space of a pinned file, the wait of `tree take-over`, a hot directory's times | `experiments/lock-fixes.patch`. Its area's tests passed once. It lacks stress runs, the seeds, two journal entries and a check of two replaced tests. Its claims that tests fail without their fixes are unverified |
| `fsck` on silent nodes, a backup after an accepted loss, checksums of old values, quotas after `repair` | `experiments/recovery-fixes.patch`. Only its new tests have run. The wait for quotas needs a request of its own, since it changes `RecoveryDetails` |
| `tree remove` hides a delayed deletion | `experiments/delayed-deletion.patch`, which predates `delete_tree_until` |
| A restore revives a released backup | `list_deleted_backups` requires every fragment to be missing |
| Two mounts that store to and resize one mapped file stall | The limit of 50 ms covers only a running truncation; the remaining cycle is not traced |
| Quotas: files without a name, the last file of a clone | Not attempted |
| `--squash-root` refuses other users' `exec` of root's unreadable files | Not attempted. `exec` needs the bytes on a machine whose root is not trusted |
| A restricted mount loses an open file that it replaces, if that has an outer link | The shard cannot tell that from a move out of the subtree without a record of who removed the name |
| A crash of the new binary during `restart-mount` ends the mount | A standby process was built, and the connection was aborted under it |
| The rebuild's rate on 400 nodes | The [unlanded](unlanded-work.md) rate control reached 7.8 of 8.4 MB/s |

## Tests that have failed without a known cause

| Test | Failures |
|---|---|
| The simulator's slow-link test | 1 of about 58 other seeds; none of 30 with the window for short uploads |
| Recovery states, run with `recovery-fixes.patch` | Seed 1000154: an inode has no name. 1000057: a released or truncated backup was restored. 1000281: `NotLeader` at a mount |

## Checks that are weaker than they should be

| Check | Repair |
|---|---|
| Nearly all simulator scenarios set `unowned_write_back`, and the procedure seeds mostly do not | Run both settings |
| The verifier of `owned-trees` has no bound of two `session_timeout`s, and the mutant `keep-dead-owner` names another check | A timeout around `verify_name` |
| `forget_lost_files` exempts every unreadable file | Exempt only those with more than m lost fragments |
| [Two refusals](bugs/fault-plans-beyond-the-promises.md) have left the fault plans | A scenario for each |

## Without a known fix

Locks on directories, flags of hidden callers, `syncfs` on ordinary FUSE mounts, errors of stores after the last `close`, and replies
that a starved thread applies late are [limits of FUSE](fuse-limits.md). A rollback that no reachable process has witnessed equals a
history without those commits.

## Suspected, and not reproduced

| Report | Attempt |
|---|---|
| A lookup that fails in an outage detaches the mounts below it | Linux 7.3 keeps them. By their source, older kernels do not |
| A slow receiver holds all snapshot permits of a sender | Two empty nodes of five, one at 0.6 or 2 Mbit/s: the other had its snapshots within about 15 s |
| A leader that reaches only some storage nodes fails reads of images | With three of six cut off, changes took at most 4.1 s |
| `ESTALE` in path walks behind an unapplied reply | None in 262,000 racing calls of hidden callers |
| A timeout in the clones workload with scaled constants | None in 6,869 operations of a model on real processes |
