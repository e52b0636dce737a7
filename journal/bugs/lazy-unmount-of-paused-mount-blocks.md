# `umount -l` of a paused mount blocks

Found by an independent test, run by a model. **It is open.** It affects mounts of the type `fuseblk`, which
[`syncfs` needs](../call-flags-and-syncfs.md#syncfs).

The command detaches the mount at once. It then drops the last reference to the superblock, and for this type the kernel waits
for the reply to DESTROY. The command ends when the mount's process continues or is killed.

| Option | Why it was not built |
|---|---|
| The type `fuse` | `syncfs` would report success without saving |
| The mount's process keeps a reference to its own superblock | It would not see its unmount, and `umount` would return before the open files are saved |

Test: `known_issue_lazy_unmount_of_a_paused_mount_returns_needs_root_needs_host_needs_linux_6_18`.
