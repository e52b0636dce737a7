# Long test runs

These runs are too long for the normal suite. They were made during development, and are not repeated for each change.

## POSIX behavior

| Check | Result |
|---|---|
| pjdfstest 0.2.2 | Passes 384 of the 385 cases that pass on ext4. `link_count_max` skips itself, because glibc does not know the link limit of a FUSE file system. |
| fsx 0.3.2, 6,000 operations | No mismatch. |
| fsx, 1,000,000 operations on 20 files, through 126 rounds that each kill or pause two storage nodes and one metadata node | No mismatch and no failed call, in 17 minutes on a loaded 32-core machine. |
| The differential test, 450 seeds of 500 calls | Every result equals that of ext4. |
| Lookups of a million files, with `metadata_cache_size=64MiB` | The mount's memory peaks at 218 MiB. |

The million operations and lookups run only on request:

```sh
cargo test --release -p stripefold --test cluster million_fsx -- --ignored
cargo test -p stripefold --test cluster million_inodes -- --ignored
STRIPEFOLD_DIFFERENTIAL_SEEDS=100..700 cargo test -p stripefold --test cluster differential
```

`STRIPEFOLD_RAFT_SEEDS=0..2000`, `STRIPEFOLD_RACE_SEEDS=500`, `STRIPEFOLD_LISTING_ENTRIES=5000000` and
`STRIPEFOLD_COHERENCE_SEEDS=1000` enlarge the tests of Raft, namespace races, listings and the kernel's caches.

## Full-size rebuild tests

```sh
STRIPEFOLD_FULL_SIZE=1 cargo test --release -p stripefold --test cluster rebuild::
```

These ran on 8 storage nodes (4+2) on one loaded 32-core machine. A stripe counts as in flight when the client has sent it and paused metadata nodes prevent its commit. The tests assert at least 20,000.

| Fault | Result |
|---|---|
| A storage node is killed with over 21,000 stripes in flight | All 33,000 files close and read back; 0 bytes are stored after deletion |
| The writing mount is killed with over 21,000 stripes in flight | All 20,000 saved files read back; 0 bytes are stored after deletion |
| Two disks are destroyed under load, with 32 files of 64 MiB | Health `ok` after 8 s; everything reads back with two more nodes killed |
| The same with a million files of 200 bytes | The same, after 10 s |

## Damaged files

`disk_damage` runs real nodes on a FUSE file system that passes their data directories through. Each case gives one kind of file
a flipped bit, a truncation, a deletion, an old copy, `EIO` or `ENOSPC`.

```sh
STRIPEFOLD_DAMAGE_SEED=21 STRIPEFOLD_DAMAGE_COUNT=100 scripts/test heals_every  # 1 to 4 s per case
```

Seeds 11 to 15 (200 cases per role) and 21 to 24 (150) passed 3,051 cases. Seed 14 ended early, on a mistake of the test that is corrected.

## Fuzzing

| Target | Input | Must hold besides no panic | libFuzzer inputs | Seeded inputs |
|---|---|---|---|---|
| `frames` | The bytes of a connection, to a node or to a client | No node exits, and a new client can write and read | 103,000 | 1,000 |
| `responses` | Metadata and controller responses, and fragments | | 336,000 | 20,000 |
| `client_requests` | Any method with a client's certificate and sessions, into the real handlers | As for `frames` | 146,000 | 445,000 |
| `node_requests` | Any method with a node or admin certificate: Raft messages, snapshot chunks, heartbeats, repair | | 63,000 | 214,000 |
| `disk_records` | A log record, store value or record file with a valid checksum, or raw segment bytes; then a restart and reads | | 6,200 | 9,400 |

The libFuzzer figures are from 8 minutes per target (6.5 for `disk_records`) on a busy machine. No process exceeded 110 MiB. The network targets found no failure. The seeded inputs of `disk_records` found five panics on inconsistent records with valid checksums, which are fixed; expect a longer search to find more of that kind.

The seeded inputs are faster than those of libFuzzer, so they also serve as a search:

```sh
STRIPEFOLD_FUZZ_SEED=1 STRIPEFOLD_FUZZ_COUNT=50 cargo test -p stripefold-sim --test fuzzing
```

## The procedures of 0.1.0

The procedures that [operations.md](../docs/operations.md) had then ran from the package on 14 virtual machines (commit `496aefe`), with no client error under load. The
units, `/etc/fstab`, automount and a reboot ran under systemd 252 in one Debian 12 machine.

## Deliberate bugs

`scripts/check-mutants` applies each patch to a copy of the sources, builds it, and searches seeds until the expected check fails.

| Patch | Caught by | Seeds that failed any check, of those run |
|---|---|---|
| `acknowledge-before-sync` | `redundancy` | 12 of 14 |
| `apply-late-operation` | `close-to-open` | 5 of 137 |
| `capture-ignores-changes` | `snapshot` | 8 of 10 |
| `capture-ignores-locks` | `snapshot` | 6 of 17 |
| `change-removed-tree` | `tree removal` | 10 of 10 |
| `commit-before-all-fragments` | `redundancy` | 5 of 329 |
| `compact-overwritten-range` | `wrong bytes` | 6 of 15 |
| `early-delete` | `repair` | 5 of 279 |
| `early-reply-stale-read` | `availability` | 6 of 26 |
| `early-reply-without-majority` | `availability` | 5 of 256 |
| `eviction-drops-leases` | `close-to-open` | 5 of 53 |
| `expire-owned-lease` | `close-to-open` | 5 of 60 |
| `miscounted-hold` | `references` | 10 of 10 |
| `pack-changed-extent` | `wrong bytes` | 5 of 16 |
| `repeat-usage-batch` | `usage` | 10 of 13 |
| `uncharged-snapshot` | `usage` | 7 of 12 |
| `return-locks-before-commit` | `wrong bytes` | 8 of 10 |
| `skip-attribute-recall` | `close-to-open` | 5 of 62 |
| `skip-checksum` | `wrong bytes` | 7 of 10 |
| `skip-copy-holds` | `availability` | 6 of 28 |
| `ignore-parent-lock` | `namespace` | 4 of 300 |
| `skip-lazy-ancestor` | `wrong error` | 7 of 7 |
| `skip-cycle-check` | `namespace` | 8 of 15 |
| `skip-disk-cache-checksum` | `wrong bytes` | 5 of 13 |
| `skip-recall` | `close-to-open` | 5 of 10 |
| `skip-refused-operation` | `close-to-open` | 6 of 199 |
| `skip-removed-partition` | `tree removal` | 9 of 10 |
| `skip-revocation` | `close-to-open` | 5 of 49 |
| `skip-state-comparison` | `namespace` | 8 of 38 |
| `skip-step-deduplication` | `availability` | 7 of 17 |
| `stale-leader-read` | `close-to-open` | 43 of 90 |
| `uncounted-clone-inode` | `references` | 10 of 10 |
| `unfenced-lock-grant` | `wrong bytes` | 5 of 873 |
| `unfenced-takeover` | `close-to-open` | 5 of 427 |
| `unpinned-attachment` | `availability` | 10 of 10 |
| `unreleased-holds` | `references` | 10 of 10 |

A patch with a `Test:` line runs that test instead. The model of the kernel catches `skip-gate`,
`skip-late-revalidation`, `skip-previous-name` and `skip-moved-timeout` within 40 seeds. Scenarios catch `skip-lapse`,
`skip-sent-attributes`, `skip-loss-report` and `unconfirmed-deletion`.

The script catches all 46 patches. `unfenced-takeover` had so little context that it applied to the wrong function after a refactoring, which the test of the patches cannot notice.

### The run for 0.5.0

A build per patch would have taken hours on a busy machine. Each patch changes only function bodies, so a script put all 80 into one build, in which a variable
selects the body. 76 failed their check, `unfenced-takeover` among them. The patches with a `Test:` line failed a test that passes without them.

| Patch | Why it survived | Repair |
|---|---|---|
| `write-lease-ignores-file-lease` | Its test had relied on `unowned_write_back`, and logged no change any more | The test owns the directory |
| `apply-late-operation`, `skip-refused-operation` | No seed failed in 5 minutes of CPU time each. A write lease now rarely ends before its session | They name the scenarios that catch them |
| `compact-overwritten-range` | Compaction now reads each extent from its own stripe, so 42 of 75 seeds only wasted space | It expects `packing` or `overhead` |

The last run, at `d85e3430`, used such a build again. All 81 patches applied without fuzz and failed their check: 50 in a seed, at the latest in seed 163, and 31 in a test.
Each of those seeds and tests passes without its patch. `takeover_ends_the_write_leases_of_the_former_owner` catches `unfenced-takeover`.

## The searches for 0.5.0

| Commit | Seeds | Failures |
|---|---|---|
| `c86ff1ef` | A few hundred, not counted | Seed 169: a snapshot got `EBUSY` from the automatic tree of a paused mount. It now waits like other calls |
| `8a9b4935` | 500, and 60 upgrades that then set `--own-children` | Two had a [false `EIO`](bugs/stale-hole-refused-a-store.md). In one, a pack of 45 bytes kept 5 bytes that no linked file uses |
| Just before `f8beb4be` | 360, and 470 of `kernel-files` with `appends` | None |
| `2c1ce78d` | About 700 | Three [sparse packs](bugs/files-that-were-never-repacked.md#a-removed-file-that-is-still-in-use). In seed 512 an evicted mount passed on the `EBUSY` of a silent owner; it now reports its fence |
| `d3fe7e2c` | About 1,300, from seed 700 | Seed 1422 lost a `chown` in an owned tree, which the workload had not synced. Seed 1869 had a [lease that no mount knew](bugs/files-that-were-never-repacked.md#a-lease-that-no-mount-knows). Seed 1970 had a sparse pack beside `kernel-jobs`, like the three above, and was not traced |
| Just before `a868226f`, with those fixes | 400 of `kernel-files` with `packs`, and 150 of `trees` in owned trees with evictions, of which at least 4 had failed before | None |
| `a868226f` | 400, from seed 5000 | None |
| `ff7b3aa3`, without link-time optimization | Seeds 0 to 4,999 | Two reads got `EIO` from a stripe with three faults. In seed 1857, a bit was flipped in a fragment of a snapshot's file, which the audit omits, 10 s before the final check stopped two more nodes; a scrub takes 30 s. Seed 3225 has [the same cause](bugs/audit-omitted-images.md) in a clone |

The rows of `8a9b4935` and `f8beb4be` used that combined build without a mutant, so their odd seeds scale other constants than a plain build does. The two rows of `a868226f` used one that keeps the line numbers.

## Seed searches

With the kernel model, tree leases and snapshot charges, 1 of 300 seeds failed: a clone that was attached after the deletion of its snapshot
left 16 KB charged to another snapshot. That is fixed. Two failures on intermediate commits are not traced, and their schedules have since changed.
In one, a mutation of the clones workload timed out with scaled tuning constants. In the other, fragments were missing after a lost majority. Similar
runs had outlasted `garbage_retention` before their rollback, and 100 such seeds pass now.

A search of 3,575 seeds ran 53 hours with 53,738 faults and 1,613,551 steps. One failed: a leader that kept its quorum but reached no storage
node could not read a lazy directory. It now transfers its leadership. A transfer after any slow read would also cover a partial partition, but would move leaders in an overload.

The next search ran 1,500 seeds with 22,807 faults. In one, a snapshot had two renamed files under both names. The first request of the capture had
run on the old leader, and its retry on the new one. The client kept the old page and continued the new capture. Pages now carry the term and index of
their capture's start. The same schedule then restarted the capture and passed. `capture_does_not_combine_the_pages_of_two_leaders` covers it.

An earlier search of 2,200 seeds simulated 30 hours with 33,242 faults and 961,327 steps. Two seeds failed, and so did one of 100 further seeds
per procedure. [simulator.md](simulator.md#bugs-found-with-trees-and-procedures) has the causes.
