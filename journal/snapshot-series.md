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

That version copied no file data, but each inode cost 5 us. The options and figures below are from [the tree that did not land](unlanded-work.md).

| Option | Result |
|---|---|
| The new image pins its predecessor | Not built. Quotas charge the holds of each snapshot, so a deleted predecessor would be free of charge. It would also keep every replaced file, and repair and `fsck` would have to follow the chain |
| The snapshot appends to its predecessor | Not built. Every cache assumes that an image never changes, even after a rollback |
| **The new content starts with the predecessor's extents, and has its own holds** | Chosen. The shards need no new record |

A hold for each stripe remains, which is about one per MiB of packed data. To find the stripes without reading all records, a footer
counts the extents in each, and the capture subtracts those of the replaced directories. In the simulator's test with 1,300 inodes,
a generation writes 3.4 to 5.5 KB, of which most is the root directory, and a full copy 61 KB.

After the incremental build of Linux (86,000 inodes), `--from` took 56, 82 and 64 ms, and a plain snapshot of the same workspace 462,
404 and 282 ms. These were alternating runs of a release build on an idle machine.

That tree did this only for `--from`. The port does it for each capture of a clone. A tree that is no clone has no record of what has changed, so
its snapshot still reads each inode.

## Clones into an existing directory

Renaming a new clone over the empty directory would be atomic. But it would drop the directory's quota, cut off a working
directory or bind mount, and need write access to the parent. So the entries are moved instead, one rename each.
