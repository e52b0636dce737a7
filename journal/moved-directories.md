# A directory that another mount has moved

[kernel-coherence.md](kernel-coherence.md) has replaced the mechanisms chosen here.

## Problem

After `mv staging/N final/N` on one mount, the first `stat` of `final/N` on another failed with `ESTALE` in 44 of 50
tries while that mount was changing `staging`.

`fuse_lookup` calls `d_splice_alias`, which finds the directory's existing dentry and calls `__d_unalias`
(`fs/dcache.c`). Unless both have one parent, that function does `mutex_trylock(&sb->s_vfs_rename_mutex)` and
`inode_trylock_shared` on the old parent, and returns `-ESTALE` if either fails. It cannot wait, because its caller
already holds the new parent's lock. FUSE holds both locks for a round trip, and the mutex covers the whole mount.

## Options

| Option | Result |
|---|---|
| Drop the old dentry at the revocation | Not built. A busy parent has no lease, and so no revocation |
| A new generation | Not built. `fuse_iget` marks the old inode bad, which fails its open descriptors |
| A second node id | Not built. The kernel would apply an own change to only one of two caches and lock only one of two inodes, for each directory below too, and `getcwd` would never follow |
| The mount renames the dentry itself, which waits for the locks | Not built. It needs a path and write access to both parents, and a mount that is killed during a request to itself never exits |
| Record each directory's location, and drop the old dentry before the LOOKUP's reply | The first version. A dentry that is in use survives the drop |
| Also hold changes back until the locks are free, and hold the repeated walk | Chosen |

Calls that failed, and the longest call, on a loaded 32-core machine. The other threads repeat the named change.

| First call, other threads | Dentry | Drop only | With the barrier |
|---|---|---|---|
| `stat`, 4 rename from `staging` to `final` | unused | 6 of 6, 1,010 ms | 0 of 20, 36 ms |
| `rename` back to `staging`, none | unused | 1 of 6, 1,039 ms | 0 of 20, 52 ms |
| `stat`, 4 create in `staging` | in use | 20 of 20, 6 ms | 0 of 20, 39 ms |
| `stat`, 4 rename between unrelated directories | in use | 17 of 20, 4 ms | 0 of 20, 81 ms |
| `stat`, 4 rename from `staging` to `final` | in use | 8 of 8, 1,010 ms | 0 of 20, 77 ms |
| `stat`, 8 shell loops of `touch` and `mv` | in use | not run | 0 of 105, 243 ms |
| `mkdir` of the name, 1 renames out of `staging` | in use | 19 of 20, 5 ms | 2 of 126, 69 ms |
| `rename` to another parent, none | in use | 20 of 20 | 20 of 20 |

The first two rows are fixed by the hold of the repeated walk, and the others by the barrier.

## What the kernel leaves impossible

`rename` looks both last components up after `lock_rename`, in its repetition too. So the thread that tries the mutex
holds it, and no timing helps. Only an earlier lookup can move the dentry, and no notification causes one.
Answering that LOOKUP with a placeholder inode would let the rename through. But the request does not show whether
it is for the last component of a rename, and any other walk would continue in the placeholder.

## Wrong guesses and failures

- The drop was thought to cover every unused dentry. A rename into `final` holds the lock of `staging` and waits for that
  of `final`, which the LOOKUP holds while its drop waits for `staging`. Both stalled for the timeout of 1 s, and the
  move then failed.
- The drop was thought to be harmless. `d_invalidate` detaches the mounts below the directory, so an idle mount now
  lets the kernel move the dentry.
- The table took each reply for a successful move, so a repeated call got no help.
- The first barrier held threads that had ended a change, and any thread while a change was pending. One shell loop
  passed it, with a new process for each change: 4 of 7 calls failed. New threads are now recognized by their ids.
- Ending each hold after 1 s released threads just before a reply: 3 of 104 back-to-back moves failed. Now an old
  barrier accepts no new waiter.
