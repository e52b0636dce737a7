# One owner for the kernel's cache

## Problem

Thirteen mechanisms kept the kernel's names within their leases. Most existed for one reason: a revocation was acknowledged
after the names were expired, expiry needs the directory lock, and a change holds that lock while it waits for other mounts'
acknowledgements. The others guessed from `/proc`, 17 kernel function names and timers whether a reply was applied, and an
unreadable entry counted as applied. This replaces the designs in [kernel-invalidation.md](kernel-invalidation.md),
[kernel-timeouts.md](kernel-timeouts.md), [directory-lock.md](directory-lock.md) and [moved-directories.md](moved-directories.md).

## When to acknowledge

| Option | Result |
|---|---|
| After the expiry, with `ESTALE` before each change that could form a cycle | The former design. It needs a query for other holders, first holders, timeouts by directory age and deferred exposure, and still has cycles |
| The shard refuses a change from a mount with an unacknowledged revocation | Not built. Each shard of a split directory sees only half of a cycle |
| Name timeouts of 200 ms, and no invalidation | Not built. Every name in use would cost 5 LOOKUPs per second |
| After invalidating the directory's attributes; the next GETATTR waits for the purge | Chosen. No cycle between mounts exists |

The last option had been rejected, because a GETATTR can come from the lock holder. That cycle is local, though, and `ESTALE`
is a right answer to both a path walk and a lock holder. Only `fstat` must not get it, which the system call number shows.

## Late revalidations

| Option | Result |
|---|---|
| Wait for the thread, and count 1 ms of CPU time, known `wchan` names or 200 ms as evidence | The former design. Each is a guess |
| Remove the dentry in place of expiring it | Only where the name has changed. Otherwise it fails `getcwd` and detaches mounts |
| Ask the shard at each path walk until the reply is confirmed | Chosen. Nothing waits for the thread, so no evidence is needed from one that is running or blocked |
| Timeouts for callers with thread id 0 | Not possible for present names: nothing ever confirms a revalidation |

## A second conflict of a repeated call

The kernel repeats a call once. With four threads renaming between two directories, one run of a test ended in `ESTALE` after
10 s: a rename had used its repetition for one directory, and then held the lock of the other.

| Option | Result |
|---|---|
| Let a repeated call pass newer hazards | Not built. It is exact only if it is still the same call, and a repetition can end without a request |
| Delay acknowledgements during a repetition | Not built. Two mounts that both do so form the old cycle |
| Drop all names where the call can take a lock, and give none for 1 s | Chosen |

## Moved directories

The barrier that freed the kernel's locks left `ESTALE` for a `rename` (20 of 20) and a `mkdir` (2 of 126) as the first call,
and `ELOOP` for a former ancestor. A second kernel id had been rejected because own changes reach only one cache and `getcwd`
does not follow. Caching neither id solves the first, and using an alias only where a move fails limits the second. The tests
now allow no failure.

## Wrong guesses

- A mark of a repeated call was thought safe to expire after `request_timeout`. A call that had waited that long got its second `ESTALE`.
- Dropping a directory's names was thought to prevent further hazards. The attributes in unconfirmed replies made new ones in a split directory.
- The simulation found three more. A `stat` whose move had failed left a mark that kept the thread's next change from releasing
  its lock, for a stall of 1.9 s. A later change of the thread was taken as proof that a move had succeeded. And the table of
  locations moved a directory whose name a file had since taken.

## Measurements

