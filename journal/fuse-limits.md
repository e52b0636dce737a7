# Cases that FUSE cannot express

[semantics.md](../docs/semantics.md#what-fuse-cannot-express) states the result of each case. These are the reasons why the mount
cannot do better. Paths are in Linux's `fs/fuse`.

| Case | Reason |
|---|---|
| `RWF_APPEND`, `RWF_NOAPPEND` | `fuse_write_flags` in `file.c` sends the descriptor's flags, not those of the call, and `generic_write_checks` has taken the offset from the cached size without a request. So the WRITE equals that of a valid `pwrite`, or of a valid append, and a server can neither move nor refuse it. `/proc` shows the flags of `pwritev2`, but not those of io_uring or of a hidden caller. |
| A mount made without root, by a user who does not own the mounted directory | The root inode exists before INIT enables ACLs, so its ACL is never cached (measured on Linux 7.3). |
| Locks on directories | `fuse_dir_operations` in `dir.c` has no `lock` or `flock`, so `fs/locks.c` takes the lock in the local inode. No request is sent that a server could fail. |
| `sync` and `syncfs` before protocol 7.47, or on a mount without `CAP_SYS_ADMIN` | `fuse_sync_fs` in `inode.c` returns 0 without a request unless `sync_fs` is set, so there is nothing to wait for or to fail. Only virtiofs and, in recent kernels, `fuseblk` set it otherwise. Not built: a `fuseblk` mount, which needs root and a loop device that a container lacks, and a commit before each `write` returns, which costs a round trip and a disk flush per call. |
| The position after an append to a file that another mount has resized | The reply in `fuse_send_write` (`file.c`) has no offset, and the kernel has derived the position from its cached size before the request. Two mounts that append at once start from the same size. |
| `inotify` | `fuse_notify` in `dev.c` has no code for events. |
| The mount's process is stopped, and a thread also gets no CPU for over a tenth of `lease_term` right after a reply | Timeouts are relative, and start when the thread applies the reply (`fuse_time_to_jiffies`). A stopped process sends no notification, so only timeouts of 0 avoid it, with a request per path component |
| Another mount changes a mode, owner or ACL, and this mount's next check overlaps a write, a second change or an older `stat` | Each of these raises `attr_version`, so `fuse_change_attributes_i` (`inode.c`) discards the reply in flight, and `fuse_permission` (`dir.c`) decides without asking again. No notification sets attributes. With two writers, 51 of 100 opens after a `chmod` got the wrong result. `ESTALE` repeats the check, but `fstat` sends the same GETATTR and would fail. No request follows `access`, a cached walk or a refusal. Checks in the mount alone would need a mount without `default_permissions`, whose cached walks check nothing, and the credentials of overlayfs and user namespaces, which no request has |
| The machine is suspended, or paused with its clocks stopped, without the sleep hook | Timeouts count jiffies, and a cache hit sends no request (`fuse_dentry_revalidate`). Programs can resume before the mount does, so again only timeouts of 0 avoid it |
| Another mount moves a directory that contains a working directory or a mount point | No notification moves a dentry, and a lookup only tries the locks (`__d_unalias` in `fs/dcache.c`), of which a rename holds one during its own lookups. A failed revalidation of the old path calls `d_invalidate`. The alternative to a second kernel id is to fail each use of the new path with `ESTALE` |
