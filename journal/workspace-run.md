# Running a job with one command

A clone at a new path gave wrong builds: Ninja ignored the job's patch, and a cloned venv's pip changed the base. Both store
absolute paths. `workspace run` therefore mounts the workspace at the base's path, in a mount namespace of the job.

## The durable mode: a bound clone, or an overlay

Both were built. `experiments/durable-overlay.patch` is the overlay, with the snapshot connection below and its upper
directory in an owned tree. These are three alternating runs of `scripts/workspace-job` with 6 compilers and the dev
profile. The machine's load was 70, and the local job's own time varied 2.6-fold, so only CPU times are compared.

| CPU seconds of the mount | Bound clone | Durable overlay | `--local-writes` |
|---|---|---|---|
| Incremental Linux `make` | 5.7, 5.0, 4.5 | 3.5, 3.3, 3.1 | 0.29, 0.23 (two runs) |
| 1,000 short compiles | 4.7, 4.7, 4.3 | 4.3, 4.7, 4.3 | 0.13, 0.07, 0.07 |
| First `git status` of 10,000 files | 1.5, 1.8, 1.8 | 0.9, 1.1, 0.9 | 0.01, 0.05, 0.01 |

The overlay saves a third or more where reads dominate, and nothing where writes do. It is not exact: a read-only mapping
misses the writes after a copy-up. The default must be exact, so
it is the clone. It keeps enough of the source's [inode numbers](inode-numbers.md) for git.

## Keeping `--local-writes` right

- Without `index=on`, which needs privileges, a write splits a hard link. Copying the existing links up first covered those, but not
  [new ones](bugs/local-writes-differ-from-clone.md). So a job without the index gets a plain local copy.
- The kernel drops the index silently if a layer has no file handles. The command checks for the index directory.
- A kept upper directory would look like a tree that has lost most files, so `--keep` uses that copy too.
- The stale mapping remains, because overlayfs offers no way to prevent or detect it. A seccomp filter could copy the file up at
  each `mmap`, but that does not help: on Linux 7.3, even a later mapping of an earlier descriptor shows the lower file.

## An overlay for an ordinary user

A user without `CAP_SYS_ADMIN` got a copy of the whole snapshot for each job.

| Option | Result |
|---|---|
| An overlay in the job's user namespace | It has no index and no redirects, so it splits hard links and cannot rename a directory |
| The job creates the file system context, and the mount completes it | Not built. overlayfs requires the creator to be in the context's user namespace |
| The mount creates the overlay on the user's directories | Not built. overlayfs cleans its work directory and opens the upper files with the mounter's privileges, whatever the user has put there |
| The mount opens the user's path, with the user's ids | Not built. That ignores a chroot or container of the caller |
| **The layers are in a directory of root, inside a workspace that the user passes as a descriptor** | Chosen. Only a running mount can remove them |

`nodev` is not enough against devices, because the flags of a mount that is moved into the job's namespace are not locked. A check of the snapshot is not
enough either, because the user can release the view and have it updated to another snapshot. So the view itself refuses device nodes.

## Removal after a machine's death

- Removing a workspace with its mount's session would fail every job after a pause of 30 s, which mounts otherwise survive.
- Letting later jobs remove unlocked siblings makes every job list `jobs/`. It is used only on local disks.
- Registering a clone after its creation leaks it if the machine dies between the two. Registering the name before could
  remove another tree of that name.

So one operation creates the tree and its record, and the record has its own timeout of ten sessions. That adds no log
entry to a job. The command checks that its workspace still has its name after copying the outputs and before naming them,
so a job that returns from a long pause cannot publish a half-deleted tree.

A PID namespace would end a job's processes without any code, but jobs would then share process ids, and so names like
`/tmp/file.$$`. A subreaper outside the caller's process group kills them instead.

## Publishing

Renaming a file out of a clone retains its whole snapshot, so outputs are copied. A file is written with `O_TMPFILE` and
then linked. A directory, or a file that replaces another, goes through a temporary tree beside its target.

With 32 warm mounts and 30 shards, the farm job took 116 log entries as a script, 118 through the command, and 65 with
`--local-writes`. A first version sent 209 `GetInodes` per job against the script's 88, because a file without a name has no
lease. Reopening it cost two of them and each `fstat` one, so the command now avoids both.
