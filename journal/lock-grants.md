# Cached lock grants

## Problem

Each lock and unlock was a log entry, a commit and a drop of the page cache. Waiters all woke at each unlock and raced
through the log. The kernel sends RELEASE after `close` has returned, so a closed `flock` still refused other mounts.

## Options

| Option | Result |
|---|---|
| Retry a refused non-blocking lock for a while | Not built: it is a guess under load, and delays each true conflict |
| A delegation of the whole file, with per-owner locks in the shard once it is recalled | Not built: two modes, and the second still has to ask the holder about closed locks |
| One token per file that carries the lock table | Not built: 2,000 shared locks would pass it one by one, and a dead reader would block readers |
| Recalls as lease revocations | Not built: they are logged, and time out after `lease_term`, while a lock has to last for `session_timeout` |
| Granted ranges per session, recalled by the leader | Chosen. An unwanted grant is only a cache entry, so the code that reverted cancelled requests is gone |

A grant is not kept until another mount asks, but returned after 0.5 to 1 s without use. Nobody can tell a dead mount's
unused grant from a held lock, so each file that it had ever locked would block for 30 s. For the same reason only the second
range lock widens a grant to the whole file.

Skipping revalidation under a cached grant would break the promise that a lock shows another mount's saved data, since that
mount need not have locked. The directory lease that `open` uses answers it without a message.

## Measurements

Release builds, alternately three times, on a local cluster of a 32-core machine with a load average above 100, which
inflates each round trip. Python's `sqlite3`, 10,000 rows, one statement per transaction; time per operation.

| | 0.1.0 | Grants | Gain of the medians |
|---|---|---|---|
| `flock` and unlock | 5.1 to 7.0 ms | 43 to 62 us | 107x |
| Select, rollback journal | 6.7 to 12.7 ms | 231 to 304 us | 37x |
| Select, write-ahead log | 4.7 to 7.6 ms | 54 to 90 us | 70x |
| Insert, write-ahead log, `synchronous=normal` | 30 to 35 ms | 233 to 357 us | 110x |
| Insert, write-ahead log, `synchronous=full` (the default) | 38 to 40 ms | 7.4 to 11.2 ms | 4.5x |
| Insert, rollback journal | 41 to 56 ms | 28 to 29 ms | 1.8x |
| For comparison: 4 KiB write and `fsync` | 6.9 to 9.4 ms | 8.1 to 12.5 ms | |

The default insert misses the target of 20x. It now costs one write and `fsync`, so only a cheaper commit can improve it.
An earlier run, at a load average of 60, had the select with a rollback journal at 698 us against 11.3 ms, which is 16x.

One run each, at that load, with the waiters or attempts on two mounts:

| | 0.1.0 | Grants |
|---|---|---|
| 30, 100 and 300 waiters on one `flock` | 0.9, 9.6 and 64 s | 0.26, 0.73 and 1.6 s |
| `EAGAIN` in 2,000 alternating non-blocking locks and closes | 347 | 0 |
| Time of one such lock and close | 3.4 ms | 4.4 ms |

The last row is the cost: a handover now waits for the recall, and the return's log entry no longer overlaps the next call.

## What went wrong

- RPC handlers outlive their connection, so a waiter of a killed mount would have been granted the lock, for 30 s. Hence the offer.
- An accepted offer counted as a new request, and was deferred behind the earlier waiter again until that waiter's long poll
  ended. A simulator test saw a reader wait for 20 s.
- Strict arrival order deadlocks programs that Linux runs, such as a shared holder that waits for a child's shared lock while a
  writer is queued. So the order is only kept for 1 s.
