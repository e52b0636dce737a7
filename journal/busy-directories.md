# Path walks through busy directories

## Problem

With 1,000 mounts and 30 shards, a farm job of 0.2.0 sent 2,487 metadata requests. 755 were `GetPartitionReport`, and 445
acquired, polled for or acknowledged leases that the next change revoked. The kernel checks a directory's mode with the same
GETATTR as `stat`, so each path walk kept the times of all partitions fresh. One lease covered all names of a partition, so each
new workspace made every running job look up its own workspace again at each path walk.

## Decisions

- **A walk gets the mode without the times.** The times are fetched in the background only after four walks per partition that
  would have to be asked, without an own change in between. An explicit `stat`, or a caller that `/proc` hides, still gets
  exact or advancing times.
- **The name of a subdirectory has its own lease**, `LeaseKey::Subdirectory`, in the shard of its entry.
- **A busy partition grants no lease**, not even to a listing.
- **A tree command does not call `statfs`**, which cost 17 requests.

## Options for the name

| Option | Verdict |
|---|---|
| Cover the name by the subdirectory's `Attributes` lease | No new lease, but entry and lease are in two logs. Rename, rmdir and `tree remove` would each need another round before they unlock the name, also when both are in one shard and the operation is one log entry today. Not built |
| A lease per name in the entry's shard | One more log entry per job. The shard that changes the name revokes it in the same entry. Chosen |

The first draft recorded each change of a subdirectory, so that a grant could validate an earlier lookup. That misses a split
between the lookup and the grant, after which the name is in another shard. The grant now validates only later lookups, which
costs one request and needs no record.

A threshold of reads before a client requests the lease of a split directory's partition was first dropped, because a refusal
seemed to cost no log entry. That was [wrong](publication.md#from-the-unlanded-tree).
