# The newest base, and the next one

Jobs had to be told the path of each new snapshot, and a restricted client could not reach any such path.

## The name

| Option | Result |
|---|---|
| A symlink in `/.snapshots` | Any program could use it. But a mount of a subtree does not show it, and a long walk through it could mix two snapshots |
| A symlink that the user maintains | Still possible, but it dangles on mounts of subtrees |
| `SOURCE@NAME`, which a command resolves once | Chosen. Other programs need `snapshot resolve` |

Any reader of a directory can take a snapshot of it, even in the middle of a build. So only snapshots by root, the caller
and the source's owner count, and only that owner may supply other content with `--from`.

## Restricted clients

The question is whether a snapshot's source was in the subtree.

| Evidence | Fault |
|---|---|
| The source's path | A new tenant at an old tenant's path gets its snapshots |
| The source's inode | A directory that is cleaned and then moved into the subtree brings its old files |
| The directories that the snapshot is charged to | They are recorded in the background, so a job could get the previous base |
| The inode ids of the whole path, logged with the snapshot | Chosen. Older snapshots have none, and stay hidden |

## The cost of the next base

`snapshot create --from` of a clone with 10 changed files, of 2,000 bytes each. Dev build on a local cluster, at a load of
25 on 32 cores, alternating:

| Files in the tree | Seconds |
|---|---|
| 10,000 | 0.108, 0.104, 0.129 |
| 100,000 | 0.557, 0.529, 0.583 |

So the goal of a time proportional to the changes is missed: no file data is copied, but each inode costs 5 us. An image
that refers to its predecessor's directories would avoid that. It needs a new record and a periodic full copy to bound the
chain, and was not built. Now there is no chain: after six generations and the deletion of the old ones, only one
generation's data is stored.

## Clones into an existing directory

Renaming a new clone over the empty directory would be atomic. But it would drop the directory's quota, cut off a working
directory or bind mount, and need write access to the parent. So the entries are moved instead, one rename each.
