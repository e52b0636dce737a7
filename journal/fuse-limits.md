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
| The mount's process is stopped, and a thread also gets no CPU for over a tenth of `lease_term` right after a reply | Timeouts are relative, and start when the thread applies the reply (`fuse_time_to_jiffies`) |
| Another mount changes a mode or owner, and this mount's next use of the inode overlaps a second change or an older `stat` or check | An invalidation or an older reply discards the reply in flight (`fuse_change_attributes`), and `fuse_permission` does not ask again. With 4 busy threads in a directory at a load of 200, that affected 1 to 10 of 100 first checks, and 1 of 1,000 second ones |
| Another mount changes the mode or owner of a file that this mount keeps writing | `fuse_write_update_attr` discards the reply in flight too: with two writers, 51 of 100 opens after a `chmod` got the wrong result, and so did the next ones. Only these calls are known to be repeated after `ESTALE`. A check in OPEN would not help a wrong refusal, and lacks the credentials of overlayfs and user namespaces |
| The machine is suspended, or paused with its clocks stopped, without the sleep hook | Timeouts count jiffies, and a cache hit sends no request (`fuse_dentry_revalidate`) |
| Another mount moves a directory that contains a working directory or a mount point | No notification moves a dentry, and a lookup only tries the locks (`__d_unalias`) |
