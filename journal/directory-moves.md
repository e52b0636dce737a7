# Preventing cycles without a cluster-wide lock

## Problem

Two moves that are each valid can detach a cycle together. Every move of a directory to another parent therefore took one lock in the root's
shard, and failed with `Conflict` if that was held. In about 1 of 2,000 seeds a rename timed out with no fault beyond the limits.

The seed had 24 processes that moved entries, on disks with syncs of up to 20 ms. Most moves were coordinated by the root's shard and tried the lock
in their first log entry. One from another shard needed up to 0.5 s per attempt, and lost 35 times in 15 s.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A replicated FIFO queue for the lock, with the names locked while waiting | Each move completes, but listings and captures wait for the whole queue. The cluster still moves one directory at a time |
| The same, with the names unlocked while waiting | A move that then meets a frozen or locked name returns to the end of the queue, and gets few attempts |
| Lock the moved directory's parent field, and let a check follow both parents of a locked ancestor | Conflicts only on possible cycles, but the check can combine parents of different times into a wrong `EINVAL` |
| Lock that field, and fail a check that meets a lock | Chosen. Only a move below a moving directory conflicts |

Of the moves that would form a cycle, take the one that locks last. Each other edge of the cycle is then locked or written, so its check ends in `Conflict` or `EINVAL`.
An `EINVAL` is true, because nothing can start to move below the locked directory during the check.

Of four overlapping moves into one directory, one succeeded before and all succeed now. The unlock needs no round of its own, and a dead lease holder delays
only the moves that revoke its lease.

## Cost

- Two moves into each other can both conflict. The random backoff separates them, as it does for names.
- Logs of format 1 contain commands, whose replay must take the same steps. Those renames still take the old lock, which now counts as the root's.
  A check reads the root too, which is one more round if another shard coordinates it.

## Wrong guesses

A leaked lock and the freezes of captures were suspected too. Other moves succeeded throughout, and the failing one was refused mostly after several rounds, not at its first name.
