# A job overwrote the shared base after its workspace was detached

An independent test, run by a model, replaced the base with a rename while a job wrote to an absolute path in it. The kernel moves or
detaches a mount with its mount point. The supervisor killed the job up to 1 s later, and until then that path led to the new base.

If the path is on a mount, only a reply or a notification of that mount can move the dentry. The mount therefore marks the job first,
and refuses its opens and changes.

| Rejected option | Why |
|---|---|
| A tmpfs over the parent, with the siblings bound into it | The job could create nothing beside the base, or in `/tmp` if that is an ancestor |
| A read-only mount with writable binds of the siblings | The same, and a sibling's bind follows its rename onto the path |
| Keep answering the lookup with the old directory | Other processes would miss the rename |
| Delay the reply until the job is dead | One of its processes can wait uninterruptibly for the same directory lock |

## Regressions of the first guard

An independent test, run by a model, found these.

| Symptom | Cause | Fix |
|---|---|---|
| On a mount in its own PID namespace, unrelated processes got `EPERM`, including the second `mv` of a base's replacement | Each caller that `/proc` did not show counted as the job if it could have its uid | Such a mount refuses no call. It [delays](#a-job-outside-the-mounts-pid-namespace) some instead |
| A rename above the source of a bind mount refused a job whose path was intact | The guard covered all ancestors up to the file system's root | It ends at the root of the caller's mount |
| A path with mode 711 had no guard | The channel needs read permission | The nearest readable ancestor in that mount starts it |
| `chmod 711` of the path failed a finished job | The end of the guard reopened the path | That channel is opened at the start |

Tests: `guard_covers_exactly_the_path_of_its_job_needs_root`, `detachment_of_a_hidden_job_refuses_no_other_process_needs_root`, and for
the open part `known_issue_hidden_job_changes_the_replacement_of_its_path_needs_root`.

## A path on a local disk

Here nothing of Stripefold takes part in the rename or in the job's calls. The supervisor now watches the path and its ancestors with
inotify, which shortens the interval from 1 s to the time that the kill takes, and also fails a job whose path was moved back.
The interval remains. Besides the options above, these do not close it:

- Landlock only grants access to whole hierarchies, so the right to create a file in the parent includes the replacement.
- A seccomp notification can check the path before each call, but the kernel resolves it again afterwards.
- Only a mount point of the renaming process's own namespace makes `rename` fail, and an ordinary user cannot create one there.
- A directory delegation delays the rename, but needs Linux 6.19 and the ownership of each ancestor.

The race disappears only if the job resolves the name in a directory that other processes cannot change. Two such views of the parent
were tried on Linux 7.3, in a script that replaces the path under a job. Each kept the replacement intact, and gave every job other wrong answers:

| The job's parent directory | Result |
|---|---|
| A tmpfs with the siblings bound into it | A file that the job creates there is lost, and it misses a file that another process creates |
| An overlay with the real parent as its upper directory | Its files arrive, but a name that it once found absent stays absent. It also needs a work directory outside each ancestor, which `/` cannot have |

A fanotify mark on the job's own copy of a mount would tell its calls apart, also for a hidden job, given `CAP_SYS_ADMIN`. A prototype on Linux 7.3
denied each permission event of a marked mount. That stopped an overwrite, but `unlink`, `rename` and `chmod` succeeded, and a refused
`open` with `O_CREAT` left its file. So it was not built in.

Tests: `command_keeps_its_contract_for_root_and_another_user_needs_root`, and for the open part
`known_issue_job_changes_the_replacement_of_a_local_path`.

## A job outside the mount's PID namespace

Its requests have process id 0, and so equal those of its user's other hidden processes. Two guards were built. In each round a job kept rewriting
`base/file` while `base` was exchanged, on its own mount or on another. The table counts the overwritten replacements, in 10 rounds per cell.

| Guard | Own mount | Other mount | Effect on other processes |
|---|---|---|---|
| None | 5 | 5 | |
| Refuse the rename with `EBUSY` | 0, since each was refused | 10 | No base can be replaced while a job runs. Not kept: it cannot refuse another mount's rename |
| Delay all hidden changes until the job has ended, and fail them after `request_timeout` | 0 | 0 | `EIO` for an unrelated create in 1 of 10 rounds on the own mount, in 8 of 10 if the job also creates files, and always beside a stopped supervisor |
| **Delay only those of the job's user, spare the path's ancestors, and continue after `lease_term`** | 0 | 0 | No error, and a wait of at most 45 ms. If both create files in the replacement, the wait lasts `lease_term` |

The long waits are deadlocks: a delayed call holds a directory's lock, for which a killed process of the job waits uninterruptibly. So the two `mv` calls of a replacement
are not delayed. The job's own generations can block each other in the same way, so the supervisor now kills all of them before it waits for one.

**Cost.** Those waits, for all hidden users if the job is root's. The mount cannot see whether a signal is fatal, so any signal ends a wait with `EINTR`, before the call has an effect.
That is [an open bug](eintr-beside-a-detached-hidden-job.md), and a later test saw waits of up to 1 s.

**What remains.** A supervisor that is stopped or starved for `lease_term`. Failing the calls then would let a stopped job block its user for good,
which `detachment_of_a_hidden_job_refuses_no_other_process_needs_root` forbids. A job that only `hidepid` hides has no guard.

Test: `hidden_job_is_delayed_until_its_supervisor_has_killed_it_needs_root`.

## Why the two cases stay

**The race needs no Stripefold.** `unshare --mount`, a bind mount and two `mv` calls show it on ext4, in
`plain_bind_mount_on_a_local_disk_also_exposes_the_replacement_of_its_path_needs_root`. `vfs_rename` refuses only if `is_local_mountpoint`, which
tests the renaming process's own namespace. Otherwise it calls `detach_mounts` for the target and `d_move` for the source. All mounts of a file system
share its dentries, so no arrangement of bind mounts gives the job another meaning for the name. A second file system for the parent does, with the wrong answers above.

**A mount cannot single out a hidden job.** `fuse_get_req` sets the process id with `pid_nr_ns` in the connection's namespace, which gives 0 for every process outside
it. A request names no mount, and on a connection that allows id-mapped mounts it has a user id only if it creates an inode. So each answer to the job is also the
answer to all other hidden processes.

**A kill by the rename itself is too late.** A prototype on Linux 7.3 set `F_SETSIG` to `SIGKILL` on the inotify instance, for a job of one process that wrote in a loop. With two renames, it
changed the replacement in 0 of 100 runs, and with `RENAME_EXCHANGE` in 26 of 100, because the kernel notifies after it has moved the dentries. A real job has many process groups. To reach them all,
a second prototype aimed the signal at the first process of a PID namespace. Its jobs never ended, presumably because that process ignores such a signal. Renames by other mounts raise no event at all.

A FUSE connection of its own for each job's view of the whole mount was not built. It would close the hidden case, at the price of cold kernel caches outside the workspace for each job.
