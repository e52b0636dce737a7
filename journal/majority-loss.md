# Forcing a surviving replica to be the only voter

## Problem

A Raft group that has lost a majority of its disks stays unavailable. etcd and TiKV have an offline command for
that. We worked through the same for Stripefold and did not build it.

## Why rewriting the membership is not enough

The survivor can lack any suffix of the log, of unknown length. Unique ids (I1) are the easy part: skip a large
range of log indexes, which are the session ids, and of inode and transaction numbers. The rest of the cluster has
already acted on the lost entries:

| Lost entry | Consequence |
|---|---|
| `AddLink` for a name in another shard | The link count is too low, so a later unlink silently destroys a file that still has a name |
| The start of a cross-shard operation | Other shards keep its name locks, seals or the topology lock forever |
| One half of a directory move or split | A directory has two parents or none, or entries exist twice |
| An overwrite whose old stripe was deleted | Reads fail with `EIO`, which is acceptable |
| A slot assignment of the controller | Epochs repeat and fall below the storage nodes' fences, and a node can drop the only copy of a slot that the old map does not give it |

The lost replicas can also return and form a second majority, so their ids must be fenced on every node first.

A safe command therefore needs a repairing `fsck` for the namespace and a map that is rebuilt from the storage
nodes' inventories. Without them it would turn an outage into silent damage later.

`rollback.md` describes the command that was built later.
