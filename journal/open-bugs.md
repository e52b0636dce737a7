# Open bugs, and what is left to try

The [manual](../docs/known-issues.md) lists the open bugs with their tests. This page has the state of the attempts.

## With a fix left to try

| Bug | Next attempt |
|---|---|
| `drop_locked_page` [takes a sleeping invalidation](write-back-rule.md#timeouts-and-proc) for one that waits for the writer, against I11 | `FUSE_NOTIFY_RETRIEVE` would close only half of the race. The other half needs evidence that each earlier READ of the page is applied |
| A READ fails beside a remote truncation and a local `ZERO_RANGE`, copy or extending `pwrite` | Keep holes and writes in the [append log](write-back-rule.md#reads-beside-appends-and-remote-truncations) too |
| A hidden lock holder [waits for a LOOKUP's reply](hidden-lock-holders.md#what-remains) that nothing confirms | A helper that finds a hashed dentry proves that the reply creates no other. The `wchan` of the reply's thread would do where it is readable. Either would also replace the guess of the holder, which failed an `fstat` in 1 of 600 seeds |
| Stores to a closed mapping [wait uninterruptibly](stores-after-close.md) beyond the write buffer, against promise 4 | A local spill file would only move the limit. Refusing page faults does not bound them |
| A [cached read returns zeros](bugs/read-during-remote-truncation-returns-zeros.md) while another mount truncates and appends | Let the kernel model preempt a thread before it zeroes the page, and repeat the second attempt there |
| A [capture](bugs/capture-of-a-collected-import.md) loses a removed import in each attempt | Hold a lazy directory's image when its record arrives |
| A restore lists a released backup again | It needs a record of the release outside the metadata disks. Inferring it from missing fragments deleted retained backups twice |
| A [needless fence](bugs/needless-lock-fences.md) for an unused range of a widened grant | Split expired grants, under a new protocol version |
| The health after an [accepted loss](bugs/accepted-loss-never-ended.md) with a bad sector | `AbandonNode` could mark the node's slots as the record of the acceptance. Abandon only on a checksum mismatch, never on a read error. A move must first copy corrupt fragments, or it deletes their intact blocks |
| [Quotas](bugs/uncharged-space.md): another mount's files without a name, the last file of a clone | Both need the shard to charge them. A moved file that another mount removes needs a record of its last directory there |
| [`--squash-root`](bugs/squashed-root-in-private-directories.md) | An attempt to refuse root's `stat` failed. Other users' `exec` needs the bytes on a machine whose root is not trusted |
| A restricted mount loses an open file that it replaces, if that has an outer link | The shard cannot tell that from a move out of the subtree without a record of who removed the name |
| A crash of the new binary during `restart-mount` ends the mount | A standby process was built, and the connection was aborted under it |
| [`repair` waits on full metadata disks](bugs/repair-waits-on-full-metadata-disks.md) | Bound level 0 by the free space while a drain is stalled. Smaller writes of received snapshots made the trigger rare |
| [Writable opens, truncations and locks in clones](bugs/changes-in-clones-exhaust-the-reserve.md) exhaust the metadata reserve | Give a writable `open` a request of its own, with admission |
| [Lookups of hard links in clones](bugs/lookup-in-clone-failed-on-full-disks.md) get `ENOSPC` on full metadata disks | Derive a link's inode id from the image |
| A leader acts on a [lost record](bugs/leader-replicated-damaged-record.md) | Link each record to its successor, in a new format. Counting a directory's entries protected only names |
| [Listing a large, changed clone on full metadata disks](bugs/clones-on-full-metadata-disks.md) | Merge the image with the stored entries in a listing |
| A [late `ENOSPC`](bugs/unreachable-node-delayed-enospc.md) with an unreachable storage node | Wait for that node in `wait_for_space`, and not in the placement |
| A [rename into a former child](bugs/rename-into-a-former-child.md) | Let a helper walk the child's new path, and repeat the call |
| A [sticky removal](bugs/sticky-removal-in-a-user-namespace.md) by root in another PID namespace gets `ESTALE` | Assume its capabilities as `find_credentials` does, which would skip the repeated check for user 0 without them |
| Streams on 400 nodes are [still slower](full-size-0.6.0.md#after-the-changes) than those of `d3fe7e2c`, and their slowest machines than those of 0.5.0 | [Avoiding slow hosts](slow-hosts.md) did not show there. Open all connections when a stream begins |
| The rebuild's [rate and p99 on 400 nodes](rebuild.md#a-minute-on-400-nodes) | [Slow receivers](slow-receivers.md) now lose their slots. Slow sources remain, and four ways of pacing them gained nothing. Let such a source first serve the groups without a spare, and ask k+1 sources for a short degraded read |
| A [wrong MTU at the controller's leader](bugs/wrong-mtu-at-the-controller-leader.md) | Not attempted, and no test. The report has a remedy |
| Leaders keep moving among [starved machines](full-size-0.6.0.md#what-stands-in-the-way); creates took 2.9 times their p99 in a [rebuild](full-size-0.6.0.md#the-rebuild) | Require a larger and longer difference before an exclusion, and measure the exclusions by themselves |
| A contended lock passes on 12 times per second | A handover is about ten requests in series |
| A shard keeps [all step results](bugs/step-results-exceeded-an-entry.md) behind one waiting transaction | Not attempted. The coordinator sends its few running numbers beside the watermark; `repair` must discard that table |
| `status` is `ok` while a shard refuses a command with a value above 12 MiB, or any oversized one before version 6 | Not attempted. A count of refusals needs a successor of `LeaderReport` |
| `RWF_APPEND` in containers without ptrace | The conditional write of `io_uring` gave them a false `EIO` at the model's second seed. Give their writable handles the lease of the size first |
| `sendfile` and read-only mappings lag without a lock | The lease of the size would do, but triples remote commits and needs an entry per open |
| Appends of a hidden caller tear inside a page, or if the writer starves for 2 s between parts; a moved mount trusts a reply from before an open | Not attempted, and no tests. Helpers could find a moved mount through `mountinfo` |
| False `EPERM` for `unlink`, `rename` and `link` after a remote `chown` | The kernel refuses without a request. A name must not outlast the lease of its inode's attributes |
| A lock holder with stopped clocks [reads the next holder's writes](lock-barriers.md#left) | Reads that name their session, so that a barrier refuses them |
| A live mount returns a lock 22.5 s after a rename with an unknown outcome; a killed hidden caller's change outlasts its lock | Not attempted, and no tests. The returning client could raise barriers for itself |
| File times stop after a jump back of under 11 minutes; `maintenance_end` is a wall time | Slew shards and mounts at half speed |
| A mount that returns late misses a rollback | Not attempted. A restored group reaches the same term, so each term needs a random token in the replies |
| A copy of the metadata disks [loses repacked files](bugs/rollback-lost-repacked-files.md) | Only a warning is built. Storage nodes could keep each move for as long as the new stripe lives, for `repair` to follow |
| A metadata node does not start with a corrupt journal or manifest, or a corrupt record of its last minute | Not attempted, and no test. It could start as a passive copy |
| An `fallocate` between the free space and the capacity purges garbage | Not attempted, and no test |
| [Stores to closed mappings](unreported-losses.md) are lost without an error on other mounts | Not attempted. That page has the cost of a mark in the inode |
| A page [loaded over an own write](bugs/page-loaded-over-own-write-loses-stores.md) loses stores after 1 MiB of later small commits | Own commits are kept up to that limit. Fetch the extents of a change when it is forgotten |
| The [report of a loss](bugs/loss-report-outlasts-its-file.md) outlasts another mount's truncation, misses its moves, and stays in a former directory | Own moves and `tree remove` are fixed. The changed ranges over-report, so they would hide real losses. Keep the version of the last truncation in the inode |
| Two mappings tear one word | Not attempted. Refusing it would also refuse stores to adjacent bytes, which send the same requests |
| Expiry misses the last reads of a dead mount, and keeps its setter's groups | Announce the reads of clones every 5 s. The cluster has no user database |
| [`ESTALE` in a user's own overlay](bugs/overlay-file-is-stale-after-memory-pressure.md) after memory pressure | The ordinary connection does not know the path of an inode that the kernel has forgotten |
| A returning owner is fenced by a split after `tree take-over`, or by a claim after a plain create and a clock jump | Splits are deferred only for an expired session; defer them in `disown_leases` too. The second needs a predictable change counter in the inode |
| A signal ends the wait for a held lock up to 20 s late in an outage | A regression of the fix for free locks, and no test. The shard should answer a waiter with `Queued` at once |
| Calls fail with a [slow disk in the only quorum](bugs/slow-disk-in-the-only-quorum.md) | The elections are fixed, and 3 of 73 seeds still fail. A renewal's attempt times out after 1.25 s, probably behind a commit |
| A dead holder's lock does not pass on while any shard is down | Let a holder register the shards that it [changes](lock-barriers.md#cost) |
| Metadata of a directory key is dropped with status 200 | Refusing it would break s3fs |
| A restricted mount ignores the quota of an outer link | Only analyzed. Refusing all growth would break links without a quota. It needs a query of the quotas above a file's names in the nodes, and an access rule for their credits |
| A [hidden name of `files put`](bugs/files-put-left-staged-file.md) can stay where no temporary tree fits | Do not charge it to the quota |

## Tests that have failed without a known cause

| Test | Failures |
|---|---|
| `slow_receiver_does_not_limit_a_rebuild` | 1 of 100 seeds: the slow node ends its own two slots 2 s late |
| `hidden_callers_in_an_owned_tree_…` | A stall in 3 of about 73 schedules since the changes for [simultaneous mounts](simultaneous-mounts.md), and in none of 75 before. Not traced |
| `missing_knowledge_of_calls_…` | A stale mode, once in 40 seeds, on a schedule that only the mutant `skip-cached-source` gives. Threads starved for up to 3 s, for which the manual permits one such race. Not traced |
| `missing_knowledge_of_calls_…`, again | A wrong `ESTALE` on about 1 schedule in 15, from the guess of a lock's holder. Two waiting GETATTRs are indistinguishable, and 10 ms between guesses gained nothing |
| `read_during_remote_truncations_…` | One `EIO` at a load average of 110, during repeated elections. Not traced |
| The simulator's slow-link test | 1 of about 58 other seeds; none of 90 with the window for short uploads, and none of 60 more |
| `a_log_is_clustered_despite_crashes_…` | One schedule before its likely cause was fixed; none of 40 seeds since, whose runs had 2.5 to 2.8 fragments against a limit of 2 |
| [Seed 466](bugs/untraced-seeds.md) | Its scenario passes, and its cause was never traced |
| A draft of `concurrent_stores_to_remote_appends_…` | One `ESTALE` from `open` with `O_CREAT`, at a load average of 400 |

## Checks that are weaker than they should be

| Check | Repair |
|---|---|
| The healthy test of the kernel model does not require a repeated change, which only 1 of 12 seeds has | [Two other tests](bugs/weakened-checks.md) require one |
| Random seeds no longer catch `apply-late-operation` and `skip-refused-operation`; only scenario tests do | Longer faults in the seeds with owned trees |
| `other_nodes_share_the_reads_of_a_hot_stripe_of_256_kib` was written for links of 10 MB/s, failed there, and runs at 100 MB/s | Try the slower links again, now that short reads are not amplified |
| Six tests in `posix/permissions.rs` accept a first `ESTALE` for hidden callers, and one of them any error | Fix the first `fchmod` of a hidden caller |
| Six tests of mapped stores beside appends and truncations accept `EIO` from a sync | Each has its strict form as an expected failure |
| `known_issue_repair_finishes_on_full_…` is a manual reproduction, because it shows in 2 of 9 rounds. CI runs an expected failure on the store alone | Fix the stall |
| No deliberate bug has been run since the barriers, which can mask `unfenced-lock-grant` | `scripts/check-mutants` |
| `kernel-files` gives half of its steps to shared files | Run both kinds per step |
| No test checks the cleanup after `SIGTERM` with callers in another PID namespace | A test beside the one with `SIGKILL` |

## Without a known fix

Locks on directories, flags of hidden callers, `syncfs` on ordinary FUSE mounts, errors of stores after the last `close`, and replies
that a starved thread applies late are [limits of FUSE](fuse-limits.md). A rollback that no reachable process has witnessed equals a
history without those commits. [The write-back rule](write-back-rule.md#what-remains) lists the races of pages.

## Suspected, and not reproduced

| Report | Attempt |
|---|---|
| Writes on a full cluster with `repack_age` at 2 s stall for up to 57 s | With the default, none exceeded 25 s |
| `close` gives `EIO` after stores of two mounts beside `pwrite`, `fallocate` and a copy | Once in 940 random sequences, and not in two replays |
| A rebuild stalls while two nodes are dead and a third hardly runs | Seen once for 130 s, and not in four reruns |
| `resolve_load` keeps a base that differs from its reply | Known only by reading |
| A lookup that fails in an outage detaches the mounts below it | Linux 7.3 keeps them. By their source, older kernels do not |
| A slow receiver holds all snapshot permits of a sender | Two empty nodes of five, one at 0.6 or 2 Mbit/s: the other had its snapshots within about 15 s |
| A leader that reaches only some storage nodes fails reads of images | With three of six cut off, changes took at most 4.1 s |
| `ESTALE` in path walks behind an unapplied reply | None in 262,000 racing calls of hidden callers |
| A timeout in the clones workload with scaled constants | None in 6,869 operations of a model on real processes |
| After a restart with one metadata node down, the median can be a clock that is behind | Known only by reading |
| A killed process's `write` or `fchmod` takes effect after a silent owner's session has ended | Seen once; the manual allows it |
| A write within the round trip of a refused `O_TRUNC` open or hole is discarded | Known only by reading; `close` reports it |
| A pause of a mount [still fails a call](bugs/pause-failed-locks-changes-and-clone-reads.md) with `EIO` | One `chmod` in 60 pauses; not traced. By reading, the deadlines of waits for space, for an image's memory and for the creation of `/.snapshots` still count a pause |
| A killed caller that is hidden in `/proc` changes a file after its lock has passed on | Known only by reading, for a [child](bugs/killed-child-outlasted-parents-lock.md) and a [command](bugs/killed-command-outlasted-posix-lock.md) |
| The kernel's [link count](bugs/kernel-link-count-reached-zero.md) reaches 0 if no helper can run, or the remover is starved for 1 s | Known only by reading |
| `restart-mount` fails with `EIO` after a restore; nodes log a negative usage during downgrades | Each seen once, and not traced. The manual requires a new mount, and `fsck` was clean |
| A rollback trusts outdated storage nodes that are a quorum of their own map | It [does](bugs/rollback-counted-empty-storage-disks.md), and lost no file with six outdated nodes of eight |
| `files get` omits entries of a tree or snapshot that is being removed | Three attempts failed with `ENOENT`, and one was complete |
| `lstat` gets `ESTALE` beside two remote exchanges | Seen once, and not in 5,986 further tries |
| A [false `ENOSPC`](bugs/broken-link-kept-deleted-space.md) for one library call that rewrites half of the capacity | None on a mount, in 20 rewrites of 50% and 80% |
| `snapshot delete` gets `ENOSPC` on full metadata disks; a paused mount does not reconnect after all metadata addresses have changed | Each seen once, and not traced |
| A restricted mount [loses a store](bugs/restricted-mount-lost-a-store.md) to a file that has just entered its subtree | Known only by reading |
| The founders of a [new shard](bugs/shards-were-added-on-dead-nodes.md) are lost before its first election; `detect_rollback` counts empty replicas; a repeated `accept-rollback` reuses a timeline that no witness has seen | Known only by reading |
| A slot that returns to its previous holder keeps deleted fragments until the scrub; each failover restarts `garbage_retention` | Known only by reading |
