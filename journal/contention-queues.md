# Queues for contended names, quotas and locks

## Problem

A change that met a locked name, or found no free quota credit, polled until `request_timeout`. Whether it succeeded depended on races and on the round trip.
60 jobs that published to one name got [`EIO`](bugs/contested-name-starved-calls.md), and a large write got [`EDQUOT`](bugs/idle-credits-refused-a-write.md).

## Names

Only the last option was built.

| Option | Result |
|---|---|
| Renew the deadline while the name changes | A mount that renames in a loop can win each race, so another one's call never ends |
| Hold the step that locks the target in its leader | The source stays locked for the whole wait, so its readers fail. Two names can deadlock, and the wait must end before a file lock can pass on |
| A queue that only tells each client when to try | A new call takes half a round trip to the name, and the first waiter one and a half |
| Exclusive turns for both names, in a fixed order | The first turn has to be renewed during the whole wait for the second, and blocks its name meanwhile |
| One ticket for both names, and the earliest ticket has the exclusive turn | Chosen. The earliest waiter of the cluster is the first in both of its queues |

The queue is only in the leader's memory. The state machine gets one flag with a command, and logs the refusal like any conflict, since an earlier attempt can have succeeded.
A change without two conflicts sends no further request.

In the simulator, 60 exchanges with a name 8 levels deep take about 6, 18 and 48 s at round trips of 2, 7 and 20 ms, including the setup. So the queue ends the failures, but is no faster.
Testing the target's emptiness before the cycle check, or reading the ancestors of a shard in one step, would shorten a turn. Both change the steps of a workflow, and were not built.

A review found that the first version starved the mounts of 0.5.0, which send no request for a queue: 12 of their 12 calls failed beside 18 new mounts.
The leader now gives a client a position after its third conflict without such a request, and refuses none of its attempts from then on.
The exemption alone would leave it only the short gaps between two turns. The position alone would not do for two contended names.

**Left.** A move into a directory conflicts while any ancestor is moving, and has no queue for that. With one mount that moves the directory without a pause, none of 59 others failed.
A much deeper target would keep the lock for a larger part of the time.

## Quotas

| Option | Result |
|---|---|
| While a request waits, others get only what they require | Not built. Spent credit counts for 3 s even if its file is deleted, so steady small writers can still starve a large one |
| Others get nothing | Not built. Each small write would wait for up to 5 s |
| Others share what the first waiter leaves | Chosen |

A request counts from its second refusal on, because a write to a sparse file first asks once for an upper bound. The reply of version 5 has no room for a position,
so a mount asks at its deadline whether the queue advances. A mount of 0.5.0 is queued too, but gives up at its deadline.

## Locks

24 real mounts at a round trip of 20 ms each locked one file, incremented the number in it and closed it. Debug builds, two runs each; the round trips are from a trace of the requests.

| Part of a handover | Before | After | Change |
|---|---|---|---|
| From the holder's `close` to the next holder's `flock` | 155 ms | 112 ms | The answer to an offer needs no confirmation of the term, and the locked file is queried once instead of twice. Each saves a round trip |
| The first `read` | 106 ms | 22 ms | The file's lease is requested at the offer |
| The commit, with the revocation of the last holder's lease | 64 ms | 65 ms | |
| Total | 322 ms | 200 ms | |

With 25 and 250 simulated waiters, a handover has 10.3 and 10.2 requests for locks, leases and commits. Each waiter also polls its open file twice per second, as for any open file.
That load grows with the waiters, but without it `splice` and mappings of other threads would lag without a limit.

**Left.** An offer at the arrival of the return instead of its commit, the inode in the grant, and a release of the lease with the return would each save about one more round trip.

## SQLite among 32 mounts

One run had ended with another row count than its writers had reported. That load counted only the writers that had finished, and it had killed four.
A second checker logged each insert before and after its call, and compared the sets of rows on three mounts. It ran seven rounds of 40 to 55 s at round trips of 10 and 0.5 ms,
and killed 826 writers. All 449 acknowledged rows were present once, `integrity_check` passed, and the only other row was the running insert of a killed writer.
So few rows show [the starvation](../docs/known-issues.md#locks), for which no test is possible: POSIX gives non-blocking requests no order.
