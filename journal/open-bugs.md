# Open bugs, and what is left to try

The [README](../README.md#known-issues) lists the open bugs with their tests. This page has the state of the attempts.

## With a fix left to try

| Bug | Next attempt |
|---|---|
| A store to a remote append is lost after a local truncation, or with hundreds of simultaneous faults | Lower the bound of the kernel's size after a local truncation, and give notifications that wait for a READ their own threads. Neither was tried |
| A [cached write](bugs/smaller-size-zeroed-cached-write.md) stalls beside a read and a remote truncation; a read shows a cached append at a wrong offset | Keep the extents of own commits for a blocked READ, or use direct I/O for `O_RDWR`, which removes cached writes |
| Two mounts mix the bytes of one mapped page | Let the other mount win the bytes that its extents show. Analysed, not built |
| A [blocked READ](bugs/blocked-read-mixed-two-versions.md) mixes two versions | Direct I/O for `O_RDWR` |
| A [cached read returns zeros](bugs/read-during-remote-truncation-returns-zeros.md) while another mount truncates and appends | Raise the size only after each reply that lowers it has been applied completely |
| A restore lists a released backup again | It needs a record of the release outside the metadata disks. Inferring it from missing fragments deleted retained backups twice |
| A [needless fence](bugs/needless-lock-fences.md) for an unused range of a widened grant | Split expired grants, under a new protocol version |
| The health after an [accepted loss](bugs/accepted-loss-never-ended.md) with a bad sector | `AbandonNode` could mark the node's slots as the record of the acceptance. Abandon only on a checksum mismatch, never on a read error |
| [Quotas](bugs/uncharged-space.md): another mount's files without a name, the last file of a clone | Both need the shard to charge them |
| [`--squash-root`](bugs/squashed-root-in-private-directories.md) | An attempt to refuse root's `stat` failed. Other users' `exec` needs the bytes on a machine whose root is not trusted |
| A restricted mount loses an open file that it replaces, if that has an outer link | The shard cannot tell that from a move out of the subtree without a record of who removed the name |
| A crash of the new binary during `restart-mount` ends the mount | A standby process was built, and the connection was aborted under it |
| The rebuild's rate on 400 nodes | The [unlanded](unlanded-work.md) rate control reached 7.8 of 8.4 MB/s |

## Tests that have failed without a known cause

| Test | Failures |
|---|---|
| The simulator's slow-link test | 1 of about 58 other seeds; none of 90 with the window for short uploads |
| `concurrent_changes_of_a_stable_split_directory_…` | Once 6.2 s against its limit of 5 s, on a virtual machine with 49% steal time |
| A draft of `known_issue_sometimes_concurrent_stores_to_remote_appends_…` | One `ESTALE` from `open` with `O_CREAT`, at a load average of 400. The test now counts only silent losses |

## Checks that are weaker than they should be

| Check | Repair |
|---|---|
| The healthy test of the kernel model does not require a repeated change, which only 1 of 12 seeds has | [Two other tests](bugs/weakened-checks.md) require one |
| `scripts/check-mutants` and the deliberate bugs of the kernel model run without `unowned_write_back`, unless a seed or test sets it | Run them with `STRIPEFOLD_UNOWNED_WRITE_BACK=1` too |
| No test checks the cleanup after `SIGTERM` with callers in another PID namespace | A test beside the one with `SIGKILL` |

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
| A restore reuses inode numbers once `skip_inode_numbers` reaches its limit, after about 60 timelines | Known only by reading |
| After a restart with one metadata node down, the median can be a clock that is behind | Known only by reading |
| A killed process's `write` or `fchmod` takes effect after a silent owner's session has ended | Seen once; the manual allows it |
| `--publish` fills the holes of a sparse file on a restricted mount and from an overlay | Seen once, and not traced |
| A cached write is zeroed within microseconds of a reply that lowers the size | Known only by reading; it needs an inode lock that is busy for 250 ms, `SEEK_END` or a direct write |
| A write within the round trip of a refused `O_TRUNC` open or hole is discarded | Known only by reading; `close` reports it |
| A pause of a mount [still fails a call](bugs/pause-failed-locks-changes-and-clone-reads.md) with `EIO` | One `chmod` in 60 pauses; not traced. By reading, the deadlines of captures, tree deletions and waits for space still count a pause |
| A killed caller that is hidden in `/proc` changes a file after its lock has passed on | Known only by reading, for a [child](bugs/killed-child-outlasted-parents-lock.md) and a [command](bugs/killed-command-outlasted-posix-lock.md) |
| The kernel's [link count](bugs/kernel-link-count-reached-zero.md) reaches 0 if no helper can run, or the remover is starved for 1 s | Known only by reading |
| `restart-mount` fails with `EIO` after a restore; nodes log a negative usage during downgrades | Each seen once, and not traced. The manual requires a new mount, and `fsck` was clean |
| A rollback trusts outdated storage nodes that are a quorum of their own map, or counts a node on an empty disk | Known only by reading; all newer nodes must be stopped |
