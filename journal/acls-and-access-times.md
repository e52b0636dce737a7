# ACLs, file capabilities and access times

`cp -a` of a file whose ACL denied a group gave a file that the group could read, overlayfs refused an upper directory,
and `find -atime` evicted files in use. The features were not to add requests per file.

## Counts

500 files of 5 KiB on a local cluster, one run each. FUSE requests are the mount's reads of `/dev/fuse` under `strace`. The
machine's load was above 60, so times are omitted. Mutations were equal before and after in every row.

| FUSE requests | Before | `FUSE_POSIX_ACL` | and a bound root |
|---|---|---|---|
| Untar, root / user | 4,816 / 3,313 | 4,816 / 3,316 | 4,816 / 3,315 |
| `cp -a`, root / user | 4,014 / 5,013 | 3,514 / 5,023 | 3,514 / 4,514 |
| Creates in root's directory, user | 3,003 | 3,508 | 3,007 |
| Warm `stat`, non-owner | 0 | 500 | 0 |
| Warm read, non-owner | 1,500 | 2,000 | 1,501 |
| Read after the kernel's timeouts, owner | 2,004 | 2,003 | 2,004 |
| Read after the kernel's timeouts, non-owner | 2,003 | 3,005 | 2,506 |

The remaining GETXATTR per file and lease term is the kernel's: it drops the ACL when it revalidates a name. The mount answers
it from memory. The first read of the 500 files added two RPCs and two log entries. In the simulator, 40 readers of 200 files
cause one log entry and no revocation.

## Wrong guesses

- **The kernel caches every ACL.** Not that of the FUSE root, on Linux 7.3: every path walk of a non-owner sent a GETXATTR for
  node 1. All functional tests passed, and only the counts showed it. Reporting the root without group bits would avoid the
  check, but is a wrong answer. A bind mount of a second inode for the same directory works. It needs root.
- **The shard can remove capabilities at every `chown` and truncation.** A copy-up of overlayfs sets the attributes, and then
  the size and the owner, and lost its capabilities. The kernel removes them itself where it must, except at a direct write.
- **An atime change can be matched by the inode's version.** Packing raises the version without a revocation, so the reader's
  own mount never applied the change. It is matched by ctime.

## ACLs without a lease

`__get_acl` caches each reply without a timeout, and `getxattr` uses it without a refresh. So the second remote change of an
inode, which revokes no lease, stayed invisible. A permission check drops the ACL before its GETATTR, but could then use the
old one that a concurrent check had fetched.

| Option | Result |
|---|---|
| Force a lease | Not built. Readers of one file would slow all writers of a hot directory |
| Invalidate before each reply, which removes the kernel's sentinel | Chosen. It also discards the GETATTR replies in flight, so it waits for a check that is being repeated. The request does not tell a check from `getxattr`, so each costs a round trip |
| Answer a permission check with `EAGAIN` | Used in 0.2.0: `acl_permission_check` then uses the mode, and errors are not cached. It needed the system call from `/proc`, so hidden callers cached the absence, and overlayfs passed the error on in 50 of 50 `removexattr` calls |

## Setuid bits and capabilities

0.2.0 cleared the bits that the mount knew of with a change of the mode, so four calls kept those that another mount had
set. Each request now marks its commit, and the shard clears whatever it finds.

A SETATTR without fields comes from `chown(-1, -1)`, unchecked, and from `file_remove_privs` before a change of data.
0.2.0 told them apart through `/proc`, so a hidden caller cleared the bits of any file. The second kind needs a writable
handle, and its change clears the bits anyway. So another user's request is refused without such a handle, and ignored
with one.

## Options that were not built

| Option | Reason |
|---|---|
| ACLs in the list of extended attributes | A round trip per file with an ACL, and no write-back of a create that inherits one |
| Update the atime at READ | The page cache hides most reads |
| Let lease holders keep the old atime | A cleaner that runs regularly never loses its leases |
| One log entry per client's batch | 2,000 clients that read outputs in 64 shards approach an entry per file |
