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
| A [receiver without links](bugs/receiver-without-links-keeps-slots.md) keeps its slots | Report the sources that are up and silent, and then move the slot |
| A [late `ENOSPC`](bugs/unreachable-node-delayed-enospc.md) with an unreachable storage node | Wait for that node in `wait_for_space`, and not in the placement |
| A [rename into a former child](bugs/rename-into-a-former-child.md) | Let a helper walk the child's new path, and repeat the call |
| A [sticky removal](bugs/sticky-removal-in-a-user-namespace.md) by root in another PID namespace gets `ESTALE` | Assume its capabilities as `find_credentials` does, which would skip the repeated check for user 0 without them |
| `status` says [`unavailable`](bugs/status-unavailable-during-a-leadership-transfer.md) during transfers | Count a group as leaderless only after 1 s without a report |
| Streams on 400 nodes were [written 28% more slowly](full-size.md#after-the-changes) after the changes to hot stripes and exclusions | Sample long writes for the exclusion of slow storage nodes |
| The rebuild's [rate and p99 on 400 nodes](rebuild.md#a-minute-on-400-nodes) | Reassign the slots of a receiver whose disk stalls, which [caused its tail](rebuild.md#what-the-logs-of-those-runs-show) |

## Tests that have failed without a known cause

| Test | Failures |
|---|---|
| `slow_receiver_does_not_limit_a_rebuild` | [1 of about 60 other seeds](rebuild.md#a-slow-receiver-that-decodes), by 4% of its rate |
| `slow_node_loses_its_shards_…` | 2 of 100 seed offsets at `a868226f`, both traced. Late heartbeats cost the node its shards in an election, and the transfers back to it time out. It then has no samples, so it is never excluded. The test should require the exclusion only with an `election_timeout` that rules elections out, and a failed transfer should count as a sample |
| `missing_knowledge_of_calls_…` | A stale mode, once in 40 seeds, on a schedule that only the mutant `skip-cached-source` gives. Threads starved for up to 3 s, for which the manual permits one such race. Not traced |
| `node_does_not_join_a_cluster_whose_previous_upgrade_is_incomplete`, which only `scripts/check-upgrade` runs | 1 of 4 runs under load printed "request timed out" instead of the refused version. Probably the last attempt's timeout replaces the earlier error |
| The simulator's slow-link test | 1 of about 58 other seeds; none of 90 with the window for short uploads, and none of 60 more |
| `a_log_is_clustered_despite_crashes_…` | One schedule before its likely cause was fixed; none of 40 seeds since, whose runs had 2.5 to 2.8 fragments against a limit of 2 |
| [Seed 466](bugs/untraced-seeds.md) | Its scenario passes, and its cause was never traced |
| A draft of `concurrent_stores_to_remote_appends_…` | One `ESTALE` from `open` with `O_CREAT`, at a load average of 400 |

## Checks that are weaker than they should be

| Check | Repair |
|---|---|
| The healthy test of the kernel model does not require a repeated change, which only 1 of 12 seeds has | [Two other tests](bugs/weakened-checks.md) require one |
| Random seeds no longer catch `apply-late-operation` and `skip-refused-operation`; only scenario tests do | Longer faults in the seeds with owned trees |
| The `Trees` workload syncs each `chown` in an owned tree, so it no longer requires that other mounts see an unsynced one | Sync only in seeds whose faults can lose the log |
| `other_nodes_share_the_reads_of_a_hot_stripe_of_256_kib` was written for links of 10 MB/s, failed there, and runs at 100 MB/s. Two expected-failure tests keep the slower links | Fix the amplification of short reads |
| The simulator ends a fault with flipped bits once the fragments of all linked files are intact, but omits those of snapshots. [Seed 1857](long-test-runs.md#the-searches-for-050) fails for that | Audit the stripes of images too |
| Since 0.4.0, four tests in `posix/appends.rs`, three `…beside_a_page_fault_…` tests and two tests of truncations in `posix/mappings.rs` accept `EIO` from a sync. They still check the bytes | End the false `EIO`s, and require success again |
| Six tests in `posix/permissions.rs` accept a first `ESTALE` for hidden callers, and one of them any error | Fix the first `fchmod` of a hidden caller |
| `directory_that_is_moved_during_the_removal_…` allows 19 `ESTALE`s in 60 rounds, where 0.4.0 allowed none. `moved_directory_keeps_its_entries_beside_lookups` has half its rounds in one parent, and holds no child open | Restore both |
| `close_fails_if_another_mount_has_created_the_name` and `source_is_absent_once_the_target_is_visible_…` have lost a deadline. `open_file_is_saved_and_the_idle_lease_is_released` allows 7 s instead of 1 s | Bound the takeover and the visibility again |
| Upgrade seeds with owned trees sync each new name, also before the upgrade | Sync only after the activation |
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
| `resolve_load` keeps a base that differs from its reply | Known only by reading |
| The compaction of a pack ignores data leases, so a mapping that has dropped its copy of a page can lack the base for a merge, and fail `fsync` | Known only by reading |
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
