# Open bugs, and what is left to try

The [README](../README.md#known-issues) lists the open bugs with their tests. This page has the state of the attempts.

## With a fix left to try

| Bug | Next attempt |
|---|---|
| A leader replicates a damaged record, or answers from one | A checksum after each inode, entry, extent and attribute value. Postcard values end by themselves, so records without one stay readable |
| Appends tear if `fcntl` sets `O_APPEND` on an `O_RDWR` descriptor, or with `RWF_APPEND` | Direct I/O for `O_RDWR` was built and undone, because it lost reads into mappings. Keep a batch open until the rest of a split append arrives |
| Cached reads return zeros beside a local appender, above all with remote truncations | Not traced beyond the kernel's race with growth |
| A mapping stays stale under a lock on another file | Revalidate all mapped files when a lock comes from another mount |
| Another user's `syncfs` consumes the error of a lost write | Keep the error per descriptor, as the kernel does |
| A pause beyond `session_timeout` fails the calls in flight if the mount holds a lock | Accept a reply that has arrived before the locks are verified |
| Busy slow disks count as hung | `experiments/slow-disks.patch` has a fix with its test. It has not had a full CI run, and its two changed tests need an independent check |
| `status` advises starting storage nodes that have moved | `experiments/recovery-advice.patch`, likewise. It loosens a test's assertion, and recovery seed 1000036 fails with it |
| Two mounts that store to and resize one mapped file stall | Their revocations wait for each other |
| Write overload fails writes instead of slowing them | Clients abandon and rewrite stripes that the nodes still store |
| Written-back changes are invisible while their mount is silent | Only `exclusive_leases = false` ends it. Its cost as the default is not measured |
| A snapshot transfer restarts without end | Not attempted |
| Quotas: files without a name, the last file of a clone, a clone back from a snapshot, `snapshot create --from`, and the second after a link | Not attempted |
| `--squash-root` refuses other users' `exec`, `flock` and attribute listings of root's unreadable files | Not attempted. `exec` needs the bytes on a machine whose root is not trusted |
| A restricted mount loses an open file that it replaces, if that has an outer link | The shard cannot tell that from a move out of the subtree without a record of who removed the name |
| `tree remove` of a tree with a hard link waits for unrelated removals, and link counts lag for links of 0.2.0 | Not attempted |
| A crash of the new binary during `restart-mount` ends the mount | A standby process was built, and the connection was aborted under it |
| The rebuild's rate on 400 nodes | The [unlanded](unlanded-work.md) rate control reached 7.8 of 8.4 MB/s |

## Tests that have failed without a known cause

| Test | Failures |
|---|---|
| `fsck_names_a_lost_file_that_moves_*` | 1 of 50 runs. Either the test's choice of nodes, or `fsck` still misses a moving file |
| `rotating_the_authority_under_load_causes_no_error` | 1 of 28 runs |
| `slow_operation_names_a_silent_lease_holder_and_escapes_the_path` | Once, on an overloaded machine |
| The simulator's slow-link test | 1 of about 58 other seeds |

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
