# Open bugs, and what is left to try

The [manual](../docs/known-issues.md) lists the open bugs with their tests. This page has the state of the attempts.

## With a fix left to try

| Bug | Next attempt |
|---|---|
| `drop_locked_page` [takes a sleeping invalidation](write-back-rule.md#timeouts-and-proc) for one that waits for the writer, against I11 | `FUSE_NOTIFY_RETRIEVE` would close only half of the race. The other half needs evidence that each earlier READ of the page is applied |
| A READ fails beside a remote truncation and a local `ZERO_RANGE`, copy or extending `pwrite` | Keep holes and writes in the [append log](write-back-rule.md#reads-beside-appends-and-remote-truncations) too |
| A hidden lock holder [waits for a LOOKUP's reply](hidden-lock-holders.md#what-remains) that nothing confirms | A helper that finds a hashed dentry proves that the reply creates no other. The `wchan` of the reply's thread would do where it is readable. Either would also replace the guess of the holder, which fails an `fstat` in 2 of 800 seeds with starved threads |
| Stores to a closed mapping [wait uninterruptibly](stores-after-close.md) beyond the spill files, and keep all locks of their mount | Merge repeated write-backs of a page, and delay the file's page faults. No rule in the mount alone can release a lock safely; the file's shard would have to hold other sessions' reads |
| A [capture](bugs/capture-of-a-collected-import.md) loses a removed import in each attempt | Hold a lazy directory's image when its record arrives |
| A [needless fence](bugs/needless-lock-fences.md) for an unused range of a widened grant | Split expired grants, under a new protocol version |
| The health after an [accepted loss](bugs/accepted-loss-never-ended.md) with a bad sector | `AbandonNode` could mark the node's slots as the record of the acceptance. Abandon only on a checksum mismatch, never on a read error. A move must first copy corrupt fragments, or it deletes their intact blocks |
| [Quotas](bugs/uncharged-space.md): another mount's files without a name, the last file of a clone | Both need the shard to charge them. A moved file that another mount removes needs a record of its last directory there |
| [`--squash-root`](bugs/squashed-root-in-private-directories.md) | An attempt to refuse root's `stat` failed. Other users' `exec` needs the bytes on a machine whose root is not trusted |
| A restricted mount loses an open file that it replaces, if that has an outer link | The shard cannot tell that from a move out of the subtree without a record of who removed the name |
| A crash of the new binary during `restart-mount` ends the mount | A standby process was built, and the connection was aborted under it, by reading by the mount's own watchdog |
| [Lookups of hard links in clones](bugs/lookup-in-clone-failed-on-full-disks.md) get `ENOSPC` on full metadata disks | Derive a link's inode id from the image |
| A leader acts on a [lost record](bugs/leader-replicated-damaged-record.md) | Link each record to its successor, in a new format. Counting a directory's entries protected only names |
| [`fsck` of a large, changed clone, and many unlinks in clones, on full metadata disks](bugs/clones-on-full-metadata-disks.md) | Let `fsck` accept unstored inodes of a partly lazy directory. Remove a lazy name by splitting its run |
| Any deletion [delays each `ENOSPC`](bugs/refusals-beside-small-deletions.md) on full metadata disks by 60 s, or makes it `EIO` with a short `request_timeout` | Small rules were rejected by reading, since each can give a false `ENOSPC`. Report the deficit and a bound of the deleted bytes, and let the request carry its longest wait |
| The stores to [a large open mapping](bugs/stat-dropped-stores-on-a-full-cluster.md), or to holes at a quota, are dropped before a call reports that | Delaying all of them was built, and let a failed output keep the cluster full. Delay them only until a call has reported the error |
| The cleanup of a workspace can [rename its successor](bugs/temporary-tree-with-foreign-directory.md) | It compares the inode just before. Only a conditional rename would close the race |
| A holder's lookups fail while its lock's shard is down and a session has changed; a lock after a `close` waits for hidden callers | Both are [costs of fixed losses](lock-barriers.md). Not attempted |
| [`chmod`](bugs/chmod-failed-with-unsaved-data.md) fails if the commit of its file's data times out | Not attempted. First show that such a commit cannot apply its mode later |
| A false `EIO` from `msync` [after the sleep hook](bugs/sleep-hook-had-no-effect.md) | Not attempted. Suspend only the kernel's timeouts, and keep the leases of mapped files |
| A truncation fails behind delayed stores | Not attempted. Crop them to the new size |
| Unrelated hidden callers get `EINTR` while a [detached job](bugs/detached-workspace.md) is killed | The mount cannot tell the job's `SIGKILL` from other signals. A connection per job would end it |
| A [rename into a former child](bugs/rename-into-a-former-child.md) | Let a helper walk the child's new path, and repeat the call |
| A [sticky removal](bugs/sticky-removal-in-a-user-namespace.md) by root in another PID namespace gets `ESTALE` | Assume its capabilities as `find_credentials` does, which would skip the repeated check for user 0 without them |
| Streams on 400 nodes are [still slower](full-size-0.6.0.md#after-the-changes) than those of `d3fe7e2c`, and their slowest machines than those of 0.5.0 | [Avoiding slow hosts](slow-hosts.md) did not show there. Open all connections when a stream begins |
| The rebuild's [rate and p99 on 400 nodes](rebuild.md#a-minute-on-400-nodes) | [Slow receivers](slow-receivers.md) now lose their slots. Slow sources remain, and four ways of pacing them gained nothing. Let such a source first serve the groups without a spare, and ask k+1 sources for a short degraded read |
| Leaders keep moving in [an overloaded tier](farm-limits-0.6.0.md#the-record); creates took 2.9 times their p99 in a [rebuild](full-size-0.6.0.md#the-rebuild) | Exclusions for starvation now have a rate limit, whose gain is not measured on many machines. Those for latency have none. The rebuild is not traced |
| A contended lock passes on 21 times per second, and SQLite starves among dozens of mounts | [Three of ten round trips could go](contention-queues.md), and each waiter still polls its file. Non-blocking requests have no queue |
| A removal, rename, link, clone or split that has begun before its shard was lost blocks listings | Only `mkdir` can move to another shard |
| [`RWF_APPEND`](bugs/io-uring-append-overwrote-appends.md) in containers without ptrace | A conditional write with the lease of the size turns the loss into `EIO`, but doubles the time of each writable `open` there. It was not kept |
| `sendfile` and read-only mappings lag without a lock | The lease of the size would do, but triples remote commits and needs an entry per open |
| Appends of a hidden caller tear inside a page, or if the writer starves for 2 s between parts; a moved mount trusts a reply from before an open | Not attempted, and only the starved writer has a test. Helpers could find a moved mount through `mountinfo` |
| False `EPERM` for `unlink`, `rename` and `link` after a remote `chown` | The kernel refuses without a request. A name must not outlast the lease of its inode's attributes |
| A killed hidden [`tree` command](bugs/killed-command-outlasted-posix-lock.md) outlasts its POSIX lock | Three designs fail. Hold the lock until the caller has polled twice more, if a stopped caller can be told from a dead one |
| A delayed change of a [holder of 0.5.0](bugs/former-holder-passed-other-shards.md) outlasts its lock | A barrier [fenced healthy mounts](bugs/barrier-fenced-previous-release.md) of that release. No fix is left |
| `flock -n` waits for the last holder's writes | Not attempted. A refusal would be a false `EAGAIN`, and a grant would hide writes |
| A jump of the clocks during a restart of all metadata nodes misorders times | Nodes now [store a slew](times.md#a-restart-during-a-slew), which misses one that begins then. Mounts could send their time, but any client could then move it ahead |
| One wrong clock, or clocks that are corrected forward, put file times ahead after such a restart | Not attempted. The nodes cannot tell the correction from an outage |
| `maintenance_end` is a wall time | Not attempted, and no test |
| A mount that [returns late](bugs/late-mount-missed-a-rollback.md) misses the rollback of only its last seconds, or of a few entries | A token in each reply is not enough: an ideal checkpoint missed the loss in 20 of 20 schedules. That report lists the three changes that it needs |
| A copy of the metadata disks loses a changed file after more moves than a record holds | [Move records](move-records.md) repeat about 30,000 earlier ranges. More was not attempted. The moves of 0.5.0 have no record, and so no fix |
| Renames that are logged under a write lease have no admission on full metadata disks; the paths of `fsck` are quadratic in the depth | Not attempted, and no tests |
| A metadata node does not start with a corrupt journal or manifest, or a [corrupt record of its last minute](bugs/recent-corrupt-log-record-stops-a-node.md) | Only analyzed. It could start as a passive copy |
| An [`fallocate`](bugs/impossible-fallocate-purged-garbage.md) between the free space and the capacity purges garbage | Not attempted. Nothing counts the bytes of unlinked files and unused images |
| [Stores to closed mappings](unreported-losses.md) are lost without an error on other mounts | Not attempted. That page has the cost of a mark in the inode |
| A page [loaded over an own write](bugs/page-loaded-over-own-write-loses-stores.md) loses interleaved stores after 1 MiB of later small commits | Fetching forgotten extents cost two requests per commit, and failed again after 16 MiB. Let write-backs list their changed runs |
| The [report of a loss](bugs/loss-report-outlasts-its-file.md) outlasts another mount's truncation, misses its moves, and stays in a former directory | Own moves and `tree remove` are fixed. The changed ranges over-report, so they would hide real losses. Keep the version of the last truncation in the inode |
| Two mappings [tear one word](bugs/racing-stores-tear-a-word.md) | Refusing the word also refused stores to adjacent bytes. Exclusive pages tore none of 100, but a read took 9.1 ms instead of 0.14 ms |
| [Narrow stripes refill](bugs/narrow-stripes-refilled-the-cluster.md) a cluster whose space returns unevenly | Withdrawing their permission gained nothing. Repack them with the reserve |
| A truncation [discards a direct read](bugs/stat-discards-direct-read.md) into a mapping | Replying with the previous size still lost it, and gave wrong bytes |
| `--max-bytes` [misses the last reads](bugs/size-limit-missed-lost-reads.md) of a dead mount | A pass now waits 10 minutes for a repeated read. Only a commit before each first read is exact. Bound that delay per policy, since each read restarts it |
| A policy keeps its setter's groups | Not attempted. The cluster has no user database |
| [`ESTALE` in a user's own overlay](bugs/overlay-file-is-stale-after-memory-pressure.md) after memory pressure | The ordinary connection does not know the path of an inode that the kernel has forgotten |
| With a [slow disk in the only quorum](bugs/slow-disk-in-the-only-quorum.md), calls of two commits fail, and so do calls within 21 s of a restart | Plain calls pass in 300 seeds. The restart is not traced |
| A lock does not pass on while a shard is down, after its holder's death or failed rename | [No rule without a clock](lock-barriers.md) is known. A mount that runs jobs would soon register every shard |
| A job's ACL cannot name another user | [Mapping foreign ids](job-groups.md) would let the job assume them |
| [Root's files in a workspace](bugs/temporary-tree-with-foreign-directory.md) stay | The command removes what its user can, and renames the rest. Each further option gives that user a new right |
| A restricted owner that [loses its access](bugs/lost-access-fenced-a-restricted-owner.md) is fenced | Five fixes were traced, and none was built. Recalling the leases of the path needs a new kind of lease |
| A job [writes into the replacement of its path](bugs/detached-workspace.md) on a local disk, behind `hidepid`, or while its supervisor is stopped | `EBUSY` was built, and cannot refuse another mount's rename. Failing the delayed calls hit unrelated processes. A connection per job is left |
| A job's children [survive](bugs/job-process-cleanup.md) a kill of both supervisors | A watchdog killed unrelated processes, and a PID namespace gives all jobs equal ids. It needs a cgroup per job |
| A false `EIO` after two truncations | By reading, the escape from their deadlock ends the lease. Let the other mount's next `fsync` wait for the skipped revocation |
| A hung disk blocks the thread that detects it, or a log file | Known only by reading, and no test |
| Metadata of a directory key is dropped with status 200 | Refusing it would break s3fs |
| A [hidden name of `files put`](bugs/files-put-left-staged-file.md) can stay where no temporary tree fits | Do not charge it to the quota |
| A sync cannot [replace a directory with a file](bugs/gateway-keeps-empty-directory-of-a-key.md) | Removing any empty directory would destroy its ACL, quota and policies. Mark the directories that uploads create |
| `rclone move` [through a symlink](bugs/gateway-moved-a-file-onto-itself.md) deletes the only copy | It sends only a delete. Hiding symlinks from reads would end that, but downloads of `latest/` need them |
| A [region with capitals](bugs/gateway-refuses-region-with-capitals.md) gets 400 | Not attempted. It needs a change of `s3s` |
| A squashed gateway cannot create its staging directory in a root that only root can write | Not attempted. The nodes refuse it that change |
| An `O_PATH` descriptor gets `ESTALE`, and a [cached former name keeps space](bugs/descriptors-without-open-became-stale.md) | Pinning fewer files gave more `ESTALE`, and was undone. Record whether the kernel has a second name of the inode |
| An import from a [renamed working directory](bugs/working-directory-without-a-path.md) is refused | It looks like a removed tree. The mount would have to look up each name |
| A pass removes one of several names during a [successful `utimensat`](bugs/expiry-removed-files-after-a-successful-open-or-utimensat.md); `--local-writes` refuses foreign ACLs, gives `ENOTSUP` for an absent attribute, and keeps its files after the mount's death | Not attempted |
| A file that outlives its clone changes its [inode number](inode-numbers.md), and a new clone can reuse one | Not attempted. Keep a record for as long as the attachment |
| The mtime of a [hot split directory](bugs/hot-directory-showed-synthetic-times.md) goes back by under 1 µs; a refused move and a [`close`](bugs/close-changed-a-shown-ctime.md) change times | Not attempted |
| A clone's [atime](bugs/clone-files-kept-their-atime.md) lags 10 minutes | An earlier update would store each file that a short job reads |
| No [`EDEADLK`](bugs/lock-deadlocks.md) | Not attempted. It needs a search through the mounts, and `/proc` to exclude the locks of open file descriptions |
| Writes fail on [links of 2 Mbit/s](bugs/slow-link-failed-short-uploads.md) | The windows of uploads suffice only for faster links. Resend only the late fragment |
| Outside an owned tree, `chmod` [can fail with its file's data](bugs/chmod-failed-with-unsaved-data.md) | It is now sent alone, unless that would disclose bytes or the shard is silent. Returning without a commit replaced later changes |
| A dead owner [loses its last changes](bugs/silent-mount-hid-completed-changes.md), and delays others after its last 5 s | That is the cost of write-back. Refusing other mounts until a takeover was rejected. `exclusive_leases = false` avoids both |
| [Faults stall 2,000 mounts](bugs/faults-stall-a-large-farm.md), and an [unchanged listing](bugs/listing-by-all-mounts-fetched-all-inodes.md) carries all inodes | Trace the map versions of a rebuild. Among many clients, list only names |
| A new directory starts on one shard | Its [split is faster](bugs/split-revoked-the-leases-of-all-mounts.md). Starting it split was not built |

## Tests that have failed without a known cause

| Test | Failures |
|---|---|
| `slow_receiver_does_not_limit_a_rebuild` | 1 of 60 seed offsets. It is [traced](bugs/slow-receiver-hedged-every-batch.md): the slow node decodes for others before it knows its backlog |
| `hidden_callers_in_an_owned_tree_…`, `hidden_callers_wait_for_no_timeout` | A stall in 3 of 1,500 seeds, all with visible and hidden callers. [The likely causes](hidden-lock-holders.md#what-remains) are not fixed |
| `missing_knowledge_of_calls_…` | A stale mode, once in 40 seeds, on a schedule that only the mutant `skip-cached-source` gives. Threads starved for up to 3 s, for which the manual permits one such race. [One cause](bugs/repeated-walk-discarded-a-new-mode.md) of a stale mode is fixed, perhaps this one |
| `missing_knowledge_of_calls_…`, again | A wrong `ESTALE` in 2 of 800 seeds, from [the guess of a lock's holder](hidden-lock-holders.md#what-remains). Two waiting GETATTRs are indistinguishable |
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
| `kernel-files` gives half of its steps to shared files | Make those a workload of their own |
| `chmod_of_an_isolated_mount_…` allows 100 ms more than it once did | Its timers fire up to 4 ms late |
| Under load, `hidden_job_is_delayed_…` can take a slow request for the delay | Wait for a log line of the mount |
| Six tests in `posix/permissions.rs` accept a first `ESTALE` for hidden callers | Fix the first `fchmod` of a hidden caller |
| Seven tests of mapped stores beside appends and truncations accept `EIO` from a sync | Each has its strict form as an expected failure |
| 57 of the 81 deliberate bugs ran on `8b713dcc`, and all were caught. The others, among them those of the kernel model, have not run on this release | `scripts/check-mutants` |
| The ignored test of a mount's memory passed once, with 316 of its 320 MiB | A name whose timeout runs takes about 400 bytes. A limit on those would slow large walks |

## Without a known fix

Locks on directories, flags of hidden callers, `syncfs` on ordinary FUSE mounts, errors of stores after the last `close`, and replies
that a starved thread applies late are [limits of FUSE](fuse-limits.md). A rollback that no reachable process has witnessed equals a
history without those commits. [The write-back rule](write-back-rule.md#what-remains) lists the races of pages.

These reports say why the kernel prevents a fix: [the position after an append](bugs/limits-of-open-files.md), [a handle of a moved directory](bugs/handle-of-moved-directory.md),
[`inotify` events from `stat`](bugs/stat-opened-mapped-file.md), [`umount -l`](bugs/lazy-unmount-of-paused-mount-blocks.md), [calls behind a directory's lock](bugs/killed-call-behind-directory-lock.md),
[overlays](bugs/overlay-refuses-copy-file-range.md), and the [renames](bugs/hidden-callers-race-with-renames.md), [removals](bugs/removal-lost-two-races.md), [owner checks](bugs/former-owner-kept-its-rights.md) and
[`stat`](bugs/starved-stat-zeroed-a-page.md) of hidden callers.

## Suspected, and not reproduced

| Report | Attempt |
|---|---|
| Writes on a full cluster with `repack_age` at 2 s stall for up to 57 s | With the default, none exceeded 25 s |
| `close` gives `EIO` after stores of two mounts beside `pwrite`, `fallocate` and a copy | Once in 940 random sequences, and not in two replays |
| A restore needs `--accept-data-loss` for a backup from just after the deletion of lost files; `fsck` does not check move records | Seen once; by reading |
| A write stalls for 17 to 33 s when all established connections are dropped silently | No call failed. 0.5.0 does the same |
| A rebuild stalls while two nodes are dead and a third hardly runs | Seen once for 130 s, and not in four reruns |
| A former lock holder's `stat` of a directory and its extended attributes are not checked against the barriers; an explicit unlock does not wait for a killed hidden child | Known only by reading |
| `resolve_load` keeps a base that differs from its reply | Known only by reading |
| A lookup that fails in an outage detaches the mounts below it | Linux 7.3 keeps them. By their source, older kernels do not |
| A slow receiver holds all snapshot permits of a sender | Two empty nodes of five, one at 0.6 or 2 Mbit/s: the other had its snapshots within about 15 s |
| A leader that reaches only some storage nodes fails reads of images | With three of six cut off, changes took at most 4.1 s |
| `ESTALE` in path walks behind an unapplied reply | None in 262,000 racing calls of hidden callers |
| A timeout in the clones workload with scaled constants | None in 6,869 operations of a model on real processes |
| A killed process's `write` or `fchmod` takes effect after a silent owner's session has ended | Seen once; the manual allows it |
| A write within the round trip of a refused `O_TRUNC` open or hole is discarded | Known only by reading; `close` reports it |
| A pause of a mount [still fails a call](bugs/pause-failed-locks-changes-and-clone-reads.md) with `EIO` | One `chmod` in 60 pauses; not traced. By reading, the deadlines of waits for space, for an image's memory and for the creation of `/.snapshots` still count a pause |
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
| A [cached read returns zeros](bugs/read-during-remote-truncation-returns-zeros.md) while another mount truncates and appends | Its test has passed since the write-back rule. To trace it, let the kernel model preempt a thread before it zeroes the page |
| After a change with an unknown outcome, a mount [sees half of a rename](bugs/reply-overtook-revocation.md) | Known only by reading |
