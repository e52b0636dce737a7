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
| On a mount in its own PID namespace, unrelated processes got `EPERM`, including the second `mv` of a base's replacement | Each caller that `/proc` did not show counted as the job if it could have its uid | Such a mount starts no guard, so its jobs are treated like those on a local path |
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

The same holds for a job that the mount cannot see. Its requests have process id 0, and so equal those of any other hidden process of
its user. The mount could only refuse all of them, which was the first regression above, or delay them, which ends in the same write.

A fanotify mark on the job's own copy of a mount would tell its calls apart in both cases, given `CAP_SYS_ADMIN`. A prototype on Linux 7.3
denied each permission event of a marked mount. That stopped an overwrite, but `unlink`, `rename` and `chmod` succeeded, and a refused
`open` with `O_CREAT` left its file. So it was not built in.

Tests: `command_keeps_its_contract_for_root_and_another_user_needs_root`, and for the open part
`known_issue_job_changes_the_replacement_of_a_local_path`.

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

None of these further constructions was built:

| Construction | Why not |
|---|---|
| Hold all hidden changes until the supervisor has ended the job | A held `mv` has the parent's lock, for which a killed job can wait uninterruptibly. The wait has to fail then, with the base missing. A stopped supervisor blocks every hidden user |
| Refuse to give the name another inode while a hidden job runs, with `EBUSY` as for a local mount point | It is right without a timer. But any user's job could then block the replacement of a base, which `detachment_of_a_hidden_job_refuses_no_other_process_needs_root` forbids |
| A FUSE connection of its own for each job's view of the whole mount | It would close the hidden case, at the price of cold kernel caches outside the workspace for each job |
