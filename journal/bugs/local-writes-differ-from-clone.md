# `--local-writes` gave other results than a clone

Independent tests, run by a model, compared jobs in both modes.

| Symptom | Cause | Fix |
|---|---|---|
| An ordinary user's new hard link had two inode numbers, so `cp` emptied the file | overlayfs finds a copied-up file's origin by a file handle, which `ovl_decode_real_fh` decodes only with `CAP_DAC_READ_SEARCH` | Such a job gets a copy |
| A user's job failed with an ACL on the top directory, on a restricted mount, and as root of a user namespace | The overlay was prepared in the user namespace, and the inspection reads the image | The same |
| Renaming a snapshot's directory gave `EXDEV`, and in a container the snapshot's deletion failed a running job | No `redirect_dir` without privileges, and no view | The same |
| A hard link of 1 to 64 KiB was split | A capture packs staged bytes once per name, and a view's node id covered the extents | The id of a hard link omits them, which also covers existing snapshots |
| Whiteouts and `trusted.overlay.*` attributes disappeared | The inspection skipped directories without device nodes | It reads each subtree once per digest |
| A directory kept the previous snapshot's mode | overlayfs copies the cached mode without a GETATTR | An update also invalidates the name if the permissions differ |
| `listxattr` gave `EOPNOTSUPP` | The view answered `ENOSYS` | It answers with the list |
| `make` skipped a patch | The local clock was behind the cluster's | The job runs in a clone, or else waits for the snapshot's newest ctime |

For the first row, these options were rejected after reading overlayfs:

- `xino=off`. The old name keeps the lower number because of `OVL_CONST_INO`, whatever `xino` is.
- A view that reports two links for each file avoids that flag, but `stat` would be wrong for all files.
- An overlay that the mount creates for the user would work, but would run with root's capabilities on a directory that the user controls.

Cost: without `CAP_SYS_ADMIN`, on a restricted mount and in a container without the view, each `--local-writes` job copies its whole
snapshot, and its files get new inode numbers. The default mode is unchanged. Root's first job on a mount reads all of the snapshot's
directories. After `restart-mount` from 0.3.0, new jobs start with a cold view.

The copy caused regressions, which an independent test by a model found. `cp -a` cleared the setgid bit of another owner's directory,
ignored an attribute that the local file system could not hold, and failed as root of a user namespace at an unmapped owner. A pass after
`cp` now sets the modes and the mapped owners, and looks for each attribute that a clone would have.

## Where no exact copy exists

Failing the job for a missing attribute or a path above `PATH_MAX` was a second regression, since the overlay of 0.3.0 had run those jobs.
The first fix for the clock made each job wait for the whole offset. Both kinds of job now run in an ordinary clone, beside a target or
above the source. Moving the copy's times back was rejected, because a publication would carry them.

Cost: such a job first makes its copy in vain, and its writes count towards the quota of that directory. With `--keep`, or without a
writable directory on the mount, it still fails or waits.

One difference remains for root: a mapping of a descriptor that was opened before a file's first change shows the snapshot's data.
[workspace-run.md](../workspace-run.md) says why. The manual states that difference, and two fixes were tried:

| Attempt | Result |
|---|---|
| A fanotify listener opens each file for writing before the job's `open` proceeds, which copies it up | In a prototype on Linux 7.3 the mapping was right. But a plain read changed the file's ctime, and the second start of a running program failed |
| Root gets a copy too (`experiments/no-overlay.patch`) | A copy has no such mapping, but each job would copy its whole snapshot, which removes the reason for the option. The default mode is exact already. The patch was not run |

Tests: `local_writes_give_the_results_of_a_clone_needs_root`, `local_job_waits_for_the_time_of_its_snapshot`,
`job_uses_a_clone_if_the_local_disk_cannot_hold_its_snapshot_needs_root`, `job_uses_a_clone_if_the_local_clock_is_far_behind`. Both tests of the clock first
passed without any offset, because the processes did not read their clock through the preloaded library. They now check the offset.
