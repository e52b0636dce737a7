# Two mounts can both lock one directory

Found by a check of the promises, run by a model: `flock` on a directory succeeds on each mount. **No fix exists in a FUSE
server.**

`fuse_dir_operations` in Linux's `fs/fuse/dir.c` has no `flock` or `lock` member. So `fs/locks.c` takes the lock in the
local inode, without a request or a permission check that a server could delay or fail. Only `flock` matters: an exclusive `fcntl`
lock needs a writable descriptor, which a directory cannot have.

| Option | Why it fails |
|---|---|
| A helper holds the local lock while another mount has it | Nothing reports that a lock was taken. Polling `/proc/locks` finds it after both calls have returned |
| A helper locks each open directory in advance | `flock -n` then fails although nobody holds the lock, and a waiter is found only by polling |
| Let only one mount open a directory at a time | Each listing needs such an open |
| Refuse the lock in a BPF program on the hook `security_file_lock` | Not built. It needs root and the `bpf` security module, cannot wait for the cluster, and would refuse the locks that one mount uses alone |

Test: `known_issue_directory_lock_excludes_other_mounts`, which is expected to fail.
