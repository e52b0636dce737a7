# The channel from the CLI to a mount

`tree own` was an extended attribute, which carries no reply, progress or second path.

| Option | Verdict |
|---|---|
| Extended attributes | The kernel holds the directory's lock during `setxattr`, so a long command would block it |
| A Unix socket | Has `SO_PEERCRED`, but a container that sees only the mount cannot reach it |
| `ioctl` on an open directory | Chosen. Frames have 16 KiB, which still carried an import at 370 MB/s |

Three traps:

- The kernel lets an `ioctl` through a read-only bind mount. A `setxattr` in the `system` namespace checks that and nothing else, so a mutating command begins with one.
- Uid 0 is not privilege, and `CapEff` is full in any new user namespace. Capabilities count only in the mount's own.
- Dropping a cancelled command would let its mutation complete after the kernel's names were invalidated. So only the phases before it can be cancelled.
