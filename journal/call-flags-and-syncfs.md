# `RWF_APPEND`, `syncfs` and killed mounts

## `RWF_APPEND`

Two mounts appended a line each and called `fsync`, and the file had one line. The WRITE shows only an offset that equals the
kernel's size, as does each write of a plain stream.

| Option | Result |
|---|---|
| Keep the kernel's size current under a lease | Not built. Two mounts still buffer writes at the same offset |
| Refuse a commit that would overwrite bytes beyond the kernel's size | Not built. Two jobs that write the same output with plain calls would fail |
| Read `/proc` only at a descriptor's first write | Not built. It is wrong for a program that writes a header first |
| Read `/proc/TID/syscall` at each WRITE | Chosen |

On a loaded machine, the median write of 100 bytes took 15-21 us before, in a release build. In a development build it took
39-47 us with an `open` of that file per write, and with that file kept open it takes 18-21 us in a release build.
These runs were not alternated.

## `syncfs`

Before protocol 7.47, `fuse_sync_fs` sends a request only for virtiofs and, from Linux 6.18, for `fuseblk`.

| Option | Result |
|---|---|
| Commit before each `write` returns | Not built. It costs a round trip and a disk flush per call. It is the only exact option for a container without loop devices, an older kernel or a mount without root, where `syncfs` therefore still saves nothing |
| Keep a hidden inode dirty, so that `syncfs` writes it back | Not built. The mount would need an open file on itself, and would never see its unmount |
| Mount as `fuseblk` on an empty loop device | Chosen |

The kernel takes the source of such a mount as the device's path. A thread with a private root creates the device under
the usual source name, so `df`, `mount -a` and systemd see no loop device.

The first version hung in `umount`. A `fuseblk` unmount waits for the reply to DESTROY, and fuser sends that only once all
handlers have returned, but idle readers are parked inside a handler. They now leave it after 100 ms without a request.

It was also limited to the initial mount namespace, because a killed mount that ends its namespace would wait for its own
reply to DESTROY. The mount now keeps a descriptor of the namespace, which delays the unmount until `/dev/fuse` is closed.

After a `restart-mount` with release 0.3.0, `umount` hung again. So a mount gets this type only once an upgrade can no
longer be undone, and then refuses such a restart.

## Killed mounts

With paused storage nodes, one thread reads a page and another calls `fstat` on an `O_RDWR` descriptor. The invalidation then
waits in `folio_wait_bit_common`. After `SIGKILL` that thread kept `/dev/fuse` open, so the mount and both callers hung.

| Option | Result |
|---|---|
| Send notifications through a clone of the device | Not built. The clone keeps the connection, so a queued write-back never ends |
| `FUSE_REQUEST_TIMEOUT` | Not built. It would end the mount during a long lock wait or a pause |
| A child that waits for the end of a pipe | Not built. The blocked thread also keeps the pipe open |
| A child that gets `PR_SET_PDEATHSIG` from the main thread, and writes to the connection's `abort` file | Chosen |

A `SIGKILL` of the whole cgroup also ends the child. Then `umount -f` is still needed.
