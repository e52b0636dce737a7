# Reading outputs in a busy directory

## Problem

A [busy directory](shared-directories.md) grants no lease. Reading one file there then cost a `Lookup` and up to six
`GetInodes`: for the lookup, the permission check, `open`, `fstat` and each `read`. The path walk of that `open` also asked
every partition for the directory's times.

## Options

| Option | Result |
|---|---|
| Answer the requests of one system call from one fetch | Not built. Only the OPEN provably follows a GETATTR of its own call, which saves one request of seven |
| An ordinary lease per file | Not built. It needs a session, two log entries and a revocation, and a dead reader delays a change by 5 s |
| **An unlogged lease of 100 ms in the reply, which a change waits out** | No further message, and a dead reader costs no more than a live one |
| The same for the name | Not built. It would save the lookup of a rename's source, but some renames between shards do not change the inode |
| Let the kernel cache under that lease | Not built. The kernel starts a timeout when the thread next runs, and 100 ms leave no margin for that |

The price is a wait of up to 100 ms for a change of a file that another mount has just used. A lock file or a queue would pay it
at every change, so one delayed change ends the grants of its partition for 5 s. Neither duration was tuned. A new leader
does not know the leases, and delays changes of existing files for its first 100 ms. Creates do not wait, because their
inode numbers are new. After a transfer, the previous leader [sends its leases](bugs/transfer-delayed-unleased-files.md).

## Measured

Metadata requests per job of `bench farm`, with 32 mounts, 30 shards and `directory_split_entries = 64`. One run each, of
cold and then warm mounts. Each row includes those above it.

| Change | All | `GetInodes` of both kinds | `GetPartitionReport` |
|---|---|---|---|
| None | 793, 589 | 136, 122 | 262, 157 |
| File leases | 771, 525 | 39, 23 | 244, 173 |
| `open` and other plain walks need no times, and a caller that is still running is asked again | 461, 332 | 40, 23 | 17, 12 |

A published file now costs three lookups and three mutations, and a step between shards unless its temporary name has a known
suffix. Reading it costs a lookup, and one more request if the rename has left its inode in another shard. A steady create
costs 3.0 requests.

## Wrong guesses

- The inode reads were taken for the largest item. The reports were, with 1,000 per job on 1,000 mounts.
- The call number cannot tell the walk of `stat DIRECTORY/FILE` from the last step of `stat DIRECTORY`. The kernel's stack can,
  but only root reads it. A mount without root therefore still fetches the times for such a `stat`.
