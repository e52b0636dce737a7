# A changed file of an overlay is stale after memory pressure (open)

**Found by** tests of `--local-writes` that failed on a machine with little free memory. The kernel had logged `failed to look up (large) for ino (-116)`.

**Symptom.** Calls on a file that the job has changed fail with `ESTALE`. With the job's memory cgroup emptied in a loop, 431 of 1,500 reads failed on release 0.5.0.
An overlay that a user puts on a mount fails too.

**Cause.** After the eviction of both dentries, overlayfs finds the lower file by its handle, and gets a disconnected dentry. That call succeeds, and later ones revalidate the dentry.
A trace of the mount on Linux 7.3 shows no request then. By the kernel's patches, such a dentry has epoch 0, and `fuse_dentry_revalidate` refuses it at once since Linux 6.16.

**Tried.** Answering a LOOKUP of `/`, the name of such a dentry, like `.`. It changed nothing, because no request is sent. Older kernels may need it.

**Left to try.** Before the snapshot connection answers the LOOKUP of `.`, open the file by its path, so that `d_obtain_alias` finds a connected dentry. That call into its own
connection must not block a restart or an exit. Or answer `ESTALE`, after which overlayfs forgets the origin; that would change the file's inode number, and may split its hard links.

**Test.** `known_issue_changed_overlay_file_outlasts_an_eviction_needs_linux_6_16_needs_root`, which evicts by a remount.
