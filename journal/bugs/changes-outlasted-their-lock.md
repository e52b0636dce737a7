# A change took effect after its lock had passed on

**Found by** a model that read the code of [the fix for former holders](former-lock-holder-saved-changes.md), and then reproduced.

**Cause.** That fix stops a mount from *sending* a change. One that was sent, or whose call had ended, could wait without a limit.

| The change | Fix |
|---|---|
| waited in its leader for a disk read or for space | After a quarter of `session_timeout` the leader answers `Busy`. The mount repeats the request only under its locks |
| was a rename whose target shard was down. It then replaced the next holder's file | After the same time the coordinator sends a step that always fails, under the same step id. The target's recorded result decides, so the rename is either visible already or undone |
| was a `copy_file_range` or a `utimensat` of a split directory, and waited for another shard | After the same time the coordinator treats the steps as failed |
| was a rename or copy that had failed with `EIO`, and its mount unlocked | The mount's locks pass on only after three such periods |
| belonged to a killed caller, whose exit released the lock | The mount's locks pass on, also to its own processes, only after the call's end |

The cancellation uses an existing step, so no format changes. Nodes of earlier releases execute it, but do not send it.

An independent test of this fix, run by a model, found these faults in it:

| Fault | Fix | Test |
|---|---|---|
| A killed `tree remove` kept waiting for a dead owner, and then removed the next holder's files | The rest of a killed command counts as a killed call | `killed_removal_that_waits_for_a_silent_owner_removes_no_later_file` |
| A lock passed on when a killed caller's rename timed out, although the rename continued | The wait includes the changes that the first ones abandon | `rename_of_a_killed_caller_that_times_out_takes_no_effect_after_its_lock_has_passed` |
| A mount's shutdown freed its locks during its rename | It then leaves the sessions with locks to expire | `rename_takes_no_effect_after_the_shutdown_of_its_mount_has_freed_its_lock` |
| `restart-mount` forgot a failed rename | It waits for it | None. One in the simulator also passed without the fix, because the next process waited for the shard that was down |
| An unrelated killed writer delayed a free, cached lock by 19 s | Within a mount, a lock waits only if it was held at the kill | `killed_caller_delays_only_the_local_locks_that_were_held_at_its_death` |

**What remains.** Locks wait for a [killed command](killed-command-outlasted-posix-lock.md) for at most `request_timeout`. A command that waits in the executor's queue has no deadline. It precedes the next holder's changes in that shard, but
not its reads. The margin is `session_timeout` minus `lease_term`, so it is missing if those are close. An eviction has
[its own fix](eviction-freed-locks-too-early.md).

**Cost.** After a rename or copy with an unknown outcome, a mount's locks wait until its shard has fenced it and ended its transaction, [without a timeout](failed-rename-outlasted-a-timeout.md) (`lock_passes_as_soon_as_a_failed_rename_has_ended`). The return of a lock waits for the calls of all killed processes of its mount.

**Tests.** `commit_that_waits_for_the_disk_of_its_leader_ends_before_its_lock`, `rename_of_a_dead_holder_replaces_no_file_of_the_next_holder`,
`failed_rename_or_copy_takes_no_effect_after_its_lock_has_passed`, `next_holder_sees_the_rename_of_a_killed_holder`. The case of `utimensat` has none.
