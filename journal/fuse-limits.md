# Cases that FUSE cannot express

[semantics.md](../docs/semantics.md#what-fuse-cannot-express) states the result of each case. These are the reasons why the mount
cannot do better. Paths are in Linux's `fs/fuse`.

| Case | Reason |
|---|---|
| `RWF_APPEND` and `RWF_NOAPPEND` of a hidden caller | `fuse_write_flags` in `file.c` sends the descriptor's flags, not those of the call, and `generic_write_checks` has taken the offset from the cached size without a request. So the WRITE equals that of a valid `pwrite`, or of a valid append, and a server can refuse it only together with those. See [call-flags-and-syncfs.md](call-flags-and-syncfs.md). |
| A mount made without root, by a user who does not own the mounted directory | The root inode exists before INIT enables ACLs, so its ACL is never cached (measured on Linux 7.3). |
| Locks on directories | `fuse_dir_operations` in `dir.c` has no `lock` or `flock`, so `fs/locks.c` takes the lock in the local inode. No request is sent that a server could fail. |
| Another mount makes the caller the owner of a cached inode | `fuse_do_setattr` (`dir.c`) calls `setattr_prepare` without a refresh, so a refusal sends no request. See [the other direction](bugs/former-owner-kept-its-rights.md). |
| The position after an append to a file that another mount has resized | The reply in `fuse_send_write` (`file.c`) has no offset, and the kernel has derived the position from its cached size before the request. Two mounts that append at once start from the same size. `fuse_file_llseek` answers `SEEK_CUR` without a request. |
| A cached `read` of a hidden caller overlaps an append | `filemap_read` takes the padded last page and only then reads the size, and dropping the page does not take it from that thread. Only `/proc` shows [when it has run](bugs/cached-read-returns-padding.md). |
| `inotify` | `fuse_notify` in `dev.c` has no code for events, and `inotify_add_watch` sends no request that a server could fail. |
| The mount's process is stopped, and a thread also gets no CPU for over a tenth of `lease_term` right after a reply | Timeouts are relative, and start when the thread applies the reply (`fuse_time_to_jiffies`). A stopped process sends no notification, so only timeouts of 0 avoid it, with a request per path component. Test: `known_issue_reply_to_a_starved_thread_of_a_stopped_mount_ends_with_its_lease` |
| A thread gets no CPU at the end of its own change of an inode, while another mount completes a `chmod` or `chown` of it | `fuse_do_setattr` and `create_new_entry` (`dir.c`) apply their reply without a check of `attr_version`, whenever the thread next runs, and no request follows. Without a thread id nothing shows when that is, so a server could only refuse every check after every own change |
| Another mount changes a mode or owner, and this mount is no longer at its mountpoint | A write or another reply raises `attr_version`, so `fuse_change_attributes_i` (`inode.c`) discards the reply in flight, and `fuse_permission` (`dir.c`) decides without asking again. No notification sets or reads attributes. Only a [system call on the inode](helper-threads.md) does, which needs a path or a handle. A descriptor that the server kept would make `umount` fail, and a refusal would fail `fstat` for good |
| The machine is suspended, or paused with its clocks stopped, without the sleep hook | Timeouts count jiffies, and a cache hit sends no request (`fuse_dentry_revalidate`). Programs can resume before the mount does, so again only timeouts of 0 avoid it |
| Another mount moves a directory that contains a working directory or a mount point | `getcwd` sends no request, so it can be neither corrected nor refused. No notification moves a dentry, and a lookup only tries the locks (`__d_unalias` in `fs/dcache.c`), of which a rename holds one during its own lookups. A failed revalidation of the old path calls `d_invalidate`. The alternative to a second kernel id is to fail each use of the new path with `ESTALE` |
