# Restoring tests that had been weakened

## Problem

While 0.5.0 was made, several tests lost a limit or began to accept an error. Another 17, named `known_issue_sometimes_*`, passed with and without
their bug, so they could show neither a fix nor a regression.

## Stricter forms

A strict form that passes has replaced the weaker one. One that fails is an expected failure beside it.

| Test | Strict form | Result |
|---|---|---|
| `directory_that_is_moved_during_the_removal_…` | No `ESTALE` | Passes |
| `moved_directory_keeps_its_entries_beside_lookups` | All rounds in one parent, with an open file | Passes, as a second test |
| Six tests of owners in `posix/permissions.rs` | A hidden caller's first call has the right result | `known_issue_hidden_…_at_once_…`. The ordinary tests accept only `ESTALE` before it |
| The `trees` workload | Other mounts see a `chown` on its return | Passes. The check follows the sync, and is skipped only if the owner had to replay. Choosing by the seed's faults would have skipped it in most seeds |
| `close_fails_if_another_mount_has_created_the_name` | The limit includes the takeover | Passes |
| `open_file_is_saved_and_the_idle_lease_is_released` | 1 s instead of 7 s | Passes outside owned trees, and fails in one, whose leases last 5 s |
| `source_is_absent_once_the_target_is_visible_…` | A deadline for the target | Passes with the time that the observer's revocations take |
| Upgrade seeds with write-back | All workloads | Passes. 0.5.0 already has owned trees, so names need their sync before the upgrade too |
| `chmod_outlasts_the_failure_of_the_data_…` | As before | Passes in an owned tree. Elsewhere the `chmod` waits for the data and fails with it |
| `other_mounts_see_an_unlink_of_an_owner_…` | As before | Fails, since a silent owner counts as crashed |
| `exclusive_create_of_…` | As before | Passes outside owned trees, and fails in one for the same reason |
| `extending_write_beside_a_page_fault_…` | `msync` succeeds after stores to only the old bytes | Fails in each of 20 runs |
| The `kernel-files` workload | Not restored. Running an own and a shared step in turn gave the same mix, since a seed is bounded by time | Half of its steps still use shared files |
| `log_is_replayed_after_a_split_of_its_directory` | As before | Fails; see below |

**The split that fences an owner.** The shard would have to defer the split of each directory whose write lease has ended with its session. It needs a record
per directory, and a sign that the replay is complete, which `ReplayLog` lacks. An owner that never returns would keep those directories whole up to 32,768 entries, where the fence
would return. The complete fix is a replay whose operations are transactions between shards. The first [was built later](bugs/split-fenced-a-returning-owner.md).

## Bugs that need a race

`repeat_until_panic` repeats the trigger for up to 4 minutes, and the test expects one symptom. Two tests did not fit that:

- `status` during transfers did not show in over 35 drains of 128 shards, because the command asks twice. The simulator asks the controller without a pause, and showed it on each seed. It is [fixed](bugs/status-unavailable-during-a-leadership-transfer.md).
- The `repair` on full metadata disks stalled in 2 of 9 runs of 70 s. It is a manual reproduction, which CI does not run. CI shows its cause on the store alone, and requires that the repair succeeds once the disks are enlarged.

## Tests that fail on some seeds

| Test | Seed offsets that failed | State |
|---|---|---|
| `killed_metadata_node_causes_one_stall_…` | 5 of 40, and none of 40 after the fix | [Fixed](bugs/transfer-delayed-unleased-files.md) |
| `missing_knowledge_of_calls_…` | 6 of 36 | Each is an `ESTALE` within 120 ms, with `NoSystemCalls`. See below |
| `hidden_callers_in_an_owned_tree_…` | 1 of about 50 with that `ESTALE`, and 2 of 20 with a call of over 500 ms | The second is [made rarer](hidden-lock-holders.md#what-remains) |
| `slow_receiver_does_not_limit_a_rebuild` | 1 of 60, later 3 of 14, and none of 50 after the fix | [Fixed](bugs/slow-receiver-hedged-every-batch.md) |
| `slow_node_loses_its_shards_…` | None of 150 | The cause of its earlier failures remains: a node whose transfers time out has no samples |
| The tests of slow links | None of 60 | The earlier failure is not traced |

**The wrong `ESTALE`.** By the requests of four seeds, it comes from [the guess of the lock's holder](hidden-lock-holders.md#what-remains), which starved threads mislead in three ways:

1. A thread keeps its mark from a revocation through later LOOKUPs and GETATTRs, so a later call is taken for the holder.
2. Once the oldest GETATTR has got `ESTALE`, the next one is the oldest, and gets it 3 ms later.
3. The oldest waiting GETATTR holds no lock.

One guess per revocation would end the second. The third needs evidence of the holder, and without the guess a real deadlock lasts two lease terms. No change was tried.

## The upgrade in CI

CI builds the previous release from the git history, in the dev profile and the same target directory, so no dependency is built again. A release build would repeat all of them.
A checkout without that commit prints that the upgrade is not checked, as the tests that need root are skipped. A failure would refuse each shallow clone, and the fixtures still cover the disk formats.
