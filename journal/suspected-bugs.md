# Suspected bugs of release 0.3.0

A model collected these by reading the manual, the journal and the tests. The outcomes come from the journal, the commits and the
names of tests; nothing was run again for this table. Rows that name a count of runs without a link come from an independent test of the
operator's tools, run by a model on a machine with a load average of 100 to 180, so their times are weak evidence. *Not examined* means that no attempt is recorded.

| Suspicion | Outcome | Evidence |
|---|---|---|
| `syncfs` succeeds and saves nothing | Partly fixed | [requests-that-fuse-omits](bugs/requests-that-fuse-omits.md); it needs root, a loop device and Linux 6.18 |
| `RWF_APPEND` overwrites another mount's append | Partly fixed | [requests-that-fuse-omits](bugs/requests-that-fuse-omits.md); open for hidden callers |
| A permission check uses the mode from before a remote change | Partly fixed | [checks-and-moves-by-repetition](bugs/checks-and-moves-by-repetition.md); open for [starved threads and moved mounts](../docs/semantics.md#what-fuse-cannot-express) |
| Fragments are missing after the recovery from a lost majority | Open | 100 further seeds passed. A run on processes showed one possible cause; the original seed is not traced |
| A rollback without a reachable witness is not detected | Open | `known_issue_rollback_that_no_witness_has_seen_is_served` |
| A leader replicates a damaged record | Partly fixed | [leader-replicated-damaged-record](bugs/leader-replicated-damaged-record.md); open for missing keys |
| Two mounts hold one directory's lock | Open | [directory-locks](bugs/directory-locks.md) |
| Written-back changes are lost with their mount | Partly fixed | [silent-mount-hid-completed-changes](bugs/silent-mount-hid-completed-changes.md); by default only owned trees still have write-back |
| Other mounts miss a silent mount's completed changes | Partly fixed | [silent-mount-hid-completed-changes](bugs/silent-mount-hid-completed-changes.md); open once an owner's session has ended |
| A job with a detached workspace writes to the base | Partly fixed | [detached-workspace](bugs/detached-workspace.md); open for local paths and hidden jobs |
| A stale partial page outlasts a cached write | Open | [cached-writes](bugs/cached-writes.md); the remaining case is known only by reading |
| Builds that start together on 1,000 machines get `EIO` | Not reproduced | Two runs of 24 simultaneous jobs on one machine; 1,000 machines were not available |
| `getcwd` fails after a remote directory move | Partly fixed | [checks-and-moves-by-repetition](bugs/checks-and-moves-by-repetition.md); open while this mount keeps renaming |
| A failed lookup in an outage detaches the mounts below it | Not reproduced | Linux 7.3 keeps them. By their source, older kernels do not |
| `--squash-root` has gaps and races | Partly fixed | [squashed-root-in-private-directories](bugs/squashed-root-in-private-directories.md); `known_issue_squashed_root_cannot_stat_a_private_file_needs_root` |
| A restricted client keeps access to data that has left its subtree | Documented behavior that breaks no promise | One run: a moved file gave `ESTALE` within 5 s |
| A failed commit of stores after the last `close` is not reported | Partly fixed | [loss-after-close-is-unreported](bugs/loss-after-close-is-unreported.md); only a later `fsync` or `syncfs` fails |
| An inconsistent record with a valid checksum panics a node | Partly fixed | [inconsistent-records-caused-panics](bugs/inconsistent-records-caused-panics.md); six further causes are fixed, and store tables are not fuzzed |
| The clones workload times out with scaled constants | Not reproduced | None in 6,869 operations on real processes |
| With `--local-writes`, early mappings are stale and directory renames give `EXDEV` | Partly fixed | [local-writes-differ-from-clone](bugs/local-writes-differ-from-clone.md); `known_issue_overlay_mapping_misses_later_writes_needs_root` |
| A job loses its snapshot, or its view shows a later one | Partly fixed | Commit d61291a6 updates a view only after its overlays have ended |
| Cached names outlast their lease after a suspension or starvation | Open | `known_issue_reply_to_a_starved_thread_of_a_stopped_mount_ends_with_its_lease` |
| Hidden callers get `ESTALE` beside remote renames | Partly fixed | [checks-and-moves-by-repetition](bugs/checks-and-moves-by-repetition.md); open: [hidden-callers-race-with-renames](bugs/hidden-callers-race-with-renames.md) |
| Path walks fail behind an unapplied reply | Partly fixed | Commit 2530e3ed; no such `ESTALE` in 262,000 racing calls |
| `msync` fails if two mounts change a page whose copy was evicted | Open | [limits-of-open-files](bugs/limits-of-open-files.md); no fix was attempted |
| A mapping is not shared memory between mounts | Documented behavior that breaks no promise | LMDB got `ENOLCK` on the second mount, and lost no commit |
| The position after an append is wrong; long appends are not atomic | Open | [limits-of-open-files](bugs/limits-of-open-files.md) |
| `sendfile` and mappings lag behind a remote `close` | Open | [limits-of-open-files](bugs/limits-of-open-files.md) |
| A hidden caller's `stat` misses mapped stores | Fixed | [checks-and-moves-by-repetition](bugs/checks-and-moves-by-repetition.md) |
| A link count is stale after `tree remove` of a split directory | Fixed | [link-count-after-removal-of-split-directory](bugs/link-count-after-removal-of-split-directory.md) |
| A leader with a slow clock reorders mtimes | Fixed | [wrong-clock-at-start](bugs/wrong-clock-at-start.md), [minority-clock-with-nodes-down](bugs/minority-clock-with-nodes-down.md) |
| A hot directory has synthetic times and a late link count | Fixed | [hot-directory-showed-synthetic-times](bugs/hot-directory-showed-synthetic-times.md) |
| `fallocate` reserves no space | Documented behavior that breaks no promise | [Other features](../docs/semantics.md#other-features); by reading only |
| `inotify` and `l_pid` are local, and `st_blocks` shrinks late | Documented behavior that breaks no promise | [Semantics](../docs/semantics.md); by reading only |
| Reads of a clone's unchanged files keep their atime | Partly fixed | [clone-files-kept-their-atime](bugs/clone-files-kept-their-atime.md); the update takes ten minutes |
| Setuid and setgid rules differ from ext4 | Partly fixed | [setid-bits-and-credentials](bugs/setid-bits-and-credentials.md); open for hidden callers |
| Older kernels show stale attributes or refuse a mapping | Not examined | No older kernel was available |
| `fsck` reports an error for a moving directory | Fixed | [fsck-and-moving-files](bugs/fsck-and-moving-files.md) |
| A restore lists released backups, and advised commands fail | Fixed | [restore-released-older-backup](bugs/restore-released-older-backup.md), [advice-from-rolled-back-map](bugs/advice-from-rolled-back-map.md) |
| A lagging replica computes other times in an upgrade from format 1 | Not examined | The test had no binary of 0.1.0 |
| A long partition costs a mount its locks, unlinked files and workspaces | Documented behavior that breaks no promise | One partition of 110 s gave the documented `ESTALE` |
| Usage can exceed a quota | Partly fixed | [snapshot-from-exceeded-quota](bugs/snapshot-from-exceeded-quota.md), [uncharged-space](bugs/uncharged-space.md) |
| A clone's last file keeps its whole image | Open | [uncharged-space](bugs/uncharged-space.md) |
| Unrestricted clients are trusted, and stored data is not encrypted | Documented behavior that breaks no promise | One run confirmed the plain text on the disks; forged images were not tested |
| Deleted metadata space returns late on a nearly full disk | Not reproduced | One deletion with 25 MiB free |
| Cloning a snapshot back needs its quota twice; a silent owner fails snapshots | Partly fixed | [clone-back-exceeded-quota](bugs/clone-back-exceeded-quota.md); such snapshots still fail |
| Publishing several targets, or cloning into a directory, is not atomic | Documented behavior that breaks no promise | [partial-publication](bugs/partial-publication.md) |
| A replica's snapshot transfer restarts without end | Fixed | [snapshot-transfer-restarted-without-end](bugs/snapshot-transfer-restarted-without-end.md); the bounded wait for a comparison stays |
| A slow receiver holds all snapshot permits | Not reproduced | With one receiver at 0.6 or 2 Mbit/s, another had its snapshots within about 15 s |
| Each failover restarts the wait for a dead mount | Fixed | [failovers-restarted-session-timers](bugs/failovers-restarted-session-timers.md) |
| A leader that reaches only some storage nodes cannot read images | Not reproduced | With three of six cut off, changes took at most 4.1 s |
| A long storage queue is taken for a failure | Partly fixed | [long-queue-looked-like-pause](bugs/long-queue-looked-like-pause.md); the threshold has only moved |
| A call waits for `lease_term` with the directory lock | Fixed | [checks-and-moves-by-repetition](bugs/checks-and-moves-by-repetition.md) |
| Calls of hidden callers stall for seconds | Partly fixed | [stall-after-hidden-rename](bugs/stall-after-hidden-rename.md) covers the simulator, not the one stall of parallel creates |
| Single stalls of 4 to 5 s have no known cause | Not reproduced | 100 restarts of a mount and 4 pauses; the longest call took 2.1 s |
| 2,000 new clients stall creates | Open | Two runs: 600 and 2,000 clients on 5 busy cores stalled for 10.8 and 47.7 s without an error, which cannot tell it from a lack of CPU |
| Lock deadlocks are not detected | Open | `known_issue_one_request_of_a_deadlock_fails` |
| A fatal signal does not end a call in an outage | Partly fixed | [signal-on-snapshot-connection](bugs/signal-on-snapshot-connection.md); open for hidden callers |
| A dead owner's tree gives `EBUSY` | Fixed | [dead-owner-gave-ebusy](bugs/dead-owner-gave-ebusy.md); calls wait instead |
| A crash during `restart-mount` ends the mount | Open | [restart-ended-mount](bugs/restart-ended-mount.md) has the failed attempt |
| The memory of repairs and scheduled snapshots grows with the namespace | Partly fixed | [Recovery memory](recovery-memory.md) covers restore, repair and `fsck` |
| A rebuild on 400 nodes misses its rate | Partly fixed | [rebuild-stalled-on-saturated-peers](bugs/rebuild-stalled-on-saturated-peers.md); the promised rate is still not met |
| A node's failure or return stalls calls for up to 3.7 s | Not reproduced | 5 kills and returns; at most 0.36 s |
| A sleep in a test avoids the `getcwd` failure | Fixed | `working_directory_follows_remote_moves_right_after_own_changes` |
| A permission test asserts less for hidden callers | Fixed | `first_check_uses_the_new_mode_of_a_file_that_is_being_written_needs_root` |
| A rename test retries `ESTALE` | Fixed | `concurrent_renames_of_one_source_have_one_winner_and_no_exchange_is_lost` |
| The isolation profiles skip many tests | Partly fixed | `.config/nextest.toml` skips fewer, and CI runs a part of each profile |
| Several simulator checks were relaxed | Partly fixed | [kernel-files-ignored-wrong-bytes](bugs/kernel-files-ignored-wrong-bytes.md); commits 658a9595 and 58ab0ef6 |
| Tests that count log entries keep their sessions active | Fixed | [weakened-checks](bugs/weakened-checks.md) |
| Five tests are ignored by default | Partly fixed | The test of `syncfs` runs; the other four are still ignored |
| Two fixed bugs have no regression test | Partly fixed | Commit 0aa3e44d tests exchanges during a pause; the snapshot case was not examined |
| Mutant runs, seed searches and recovery states cover too little | Partly fixed | [Recovery states](../docs/testing.md#the-simulator) now include partitions |
| A store test and a slow-link test fail rarely | Partly fixed | [store-test-raced-with-compaction](bugs/store-test-raced-with-compaction.md); the slow-link tests passed 30 further seed offsets, which proves no cause |
| `tree usage` fails on a restricted mount | Fixed | [restricted-usage-of-moved-files](bugs/restricted-usage-of-moved-files.md) |
| A killed mount hangs in a page invalidation | Fixed | [requests-that-fuse-omits](bugs/requests-that-fuse-omits.md) |
| A clone has a wrong link count after a repair | Open | Seen in one seed. Probably fixed, but not confirmed |
| The removal of a tree with a lost image never ends | Fixed | [removed-clone-with-lost-image](bugs/removed-clone-with-lost-image.md) |
| `getcwd` fails if a remote move closely follows an own change | Fixed | [checks-and-moves-by-repetition](bugs/checks-and-moves-by-repetition.md) |
| A delayed removal gives `EDQUOT`; counts of old links lag | Fixed | [false-quota-refusal-in-outage](bugs/false-quota-refusal-in-outage.md), [link-count-after-removal-of-split-directory](bugs/link-count-after-removal-of-split-directory.md) |
| A rebuild slot stalls after a second failure | Fixed | [slot-waited-for-dead-receiver](bugs/slot-waited-for-dead-receiver.md), [partial-stripe-blocked-rebuild](bugs/partial-stripe-blocked-rebuild.md) |
| Several simulator tests fail on other seeds | Partly fixed | [stall-after-hidden-rename](bugs/stall-after-hidden-rename.md), [slow-controller-hid-its-own-latency](bugs/slow-controller-hid-its-own-latency.md) |
| Small files in busy directories use three times their size | Not reproduced | 1,200 files of 8 KiB used 1.5 times their size |
| Commands decide by the text of an error | Fixed | Reported by the model that fixed it; not checked for this table |
| The test of the hedge budget was loosened | Fixed | [hedge-count-lost-its-limit](bugs/hedge-count-lost-its-limit.md) |
| A healthy cluster once logged that the followers' records differ from the leader's | Fixed | [false-divergence-during-a-deletion](bugs/false-divergence-during-a-deletion.md) |
