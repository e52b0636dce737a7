# A changed file of an overlay was stale after memory pressure

**Found by** tests of `--local-writes` that failed on a machine with little free memory. The kernel had logged `failed to look up (large) for ino (-116)`.

**Symptom.** Calls on a file that the job has changed fail with `ESTALE`. With the job's memory cgroup emptied in a loop, 431 of 1,500 reads failed on release 0.5.0.
An overlay that a user puts on a mount fails too.

**Cause.** After the eviction of both dentries, overlayfs finds the lower file by its handle, and gets a disconnected dentry. That call succeeds, and later ones revalidate the dentry.
A trace of the mount on Linux 7.3 shows no request then. By the kernel's patches, such a dentry has epoch 0, and `fuse_dentry_revalidate` refuses it at once since Linux 6.16.

**Tried.** Answering a LOOKUP of `/`, the name of such a dentry, like `.`. It changed nothing, because no request is sent. Older kernels may need it.

**Fix.** Before the snapshot connection answers the LOOKUP of `.`, a thread opens the file by its path, so that `d_obtain_alias` finds a connected dentry. Like every helper, it has no
descriptor of the mount, so it cannot block an exit. A first version woke a task from that thread, which panicked for lack of the runtime's descriptor.
Answering `ESTALE` instead would make overlayfs forget the origin, which changes the file's inode number and may split its hard links.

**What remains.** A LOOKUP during the pause of a restart gets no such walk. The ordinary connection knows no path of a forgotten inode, so a user's own overlay still fails.

**Test.** `changed_overlay_file_outlasts_an_eviction_needs_root`, which evicts by a remount. It was an expected failure.
