# Stalls behind a hidden lock holder

## Problem

A [hidden caller](../docs/design/kernel-coherence.md#hidden-callers) that holds a directory lock in a GETATTR cannot be given `ESTALE`, so helpers must
invalidate each changed name. They cannot while a reply that makes its dentry is unconfirmed, and the lock that would confirm it is held.

One seed of `hidden_callers_in_an_owned_tree_wait_for_no_timeout` took 558 ms against a limit of 500 ms, and was wrongly replaced by another.
The seeds are restored. A search of 300 seeds per workload showed two more causes, with longer stalls.

| Unconfirmed reply | Stall | Seeds of 600 |
|---|---|---|
| A rename by a thread that `/proc` does not show | Until the moved timeout ends. Each such rename also delayed the next revocation by 100 ms | 1 |
| A listing, whose thread waits for the lock to read the next part | Two lease terms | 3 |
| A failed revalidation, whose thread waits for the lock to look the name up | Two lease terms | 1 |

## Options

| Reply | Option | Result |
|---|---|---|
| Rename | A helper looks for the moved inode at the target | Removed. It had one attempt, which failed in that seed |
| Rename | `ESTALE`, so that the repetition revalidates the source | Not built. The call can have used its one repetition |
| Rename | **A helper ends the source's timeout while the RENAME is pending** | Chosen. The rename holds the lock, so the dentry is there. Only the first renames pay, since the directory is then uncached |
| Rename | **A rename that moves no timeout needs no confirmation** | Chosen, for all callers |
| Any | **A path walk verifies the names itself after 200 ms** | Chosen. The 558 ms were a walk that waited for a purge behind several holders in turn |
| Any | Guess the holder only among GETATTRs that follow the revocation | Reverted. One stall of 4.2 s became 8.2 s, and two others stayed |
| Listing | No timeouts | Not built. `ls -l` would cost a LOOKUP per name |
| Listing | **The last entry has an invalid size** | Chosen. `parse_dirplusfile` links the entries in order, and sends a FORGET for one that it refuses. `strace` shows that request on Linux 7.3. It costs one FORGET and one LOOKUP per reply, so only mounts with hidden callers use it |
| Revalidation | **No timeouts for 1 s after a revocation** | Chosen, on mounts with hidden callers. A revalidation fails only after a change |

## Measurements

The longest call of each seed in simulated milliseconds, for seeds 0 to 299 of the test's two workloads. The middle rows have the first three chosen options together,
and no option was measured alone. The last rows precede one more invalidation of attributes in `expire_source`.

| Workload | Code | Median | p90 | Over 300 | 500 or more |
|---|---|---|---|---|---|
| `Mixed` | Before | 204 | 257 | 20 | 558; 4,145 |
| | Renames and walks | 136 | 252 | 19 | 4,147 |
| | All five | 143 | 248 | 6 | None; the longest took 346 |
| `UnknownSystemCalls` | Before | 193 | 253 | 19 | 4,030; 4,229; 4,328 |
| | Renames and walks | 193 | 249 | 22 | 4,025; 4,030; 4,125; 4,199 |
| | All five | 144 | 228 | 8 | None; the longest took 406. Seed 97 ended with a [wrong `ESTALE`](#what-remains) |

## What remains

A thread can get a LOOKUP's reply with a timeout, and wait for the lock in its next call without another request. A revocation then waits 100 ms for the lock, and several
such waits can add up. If the holder is hidden, the name has changed and the guess of the holder fails, the stall lasts two lease terms.

That guess, in `is_likely_lock_holder`, can also pick an `fstat`, which then gets `ESTALE`. In that seed it picked a thread whose change had just returned,
probably because a second revocation had marked its waiting GETATTR. The reverted option would exclude those, but must then keep the count of a holder that is marked twice.

**Later.** Those waits added up to 508 ms on a default seed of `hidden_callers_in_an_owned_tree_wait_for_no_timeout`, whose limit is 500 ms. Three mounts changed two
directories, and the change of each waited for a revocation that another's lock delayed. The wait is now 75 ms. That shortens the chain and does not remove it.

| Wait | Seeds | 500 ms or more | Longest call |
|---|---|---|---|
| 100 ms | 188 | 2 | 526 ms |
| **75 ms** | 200 | 0 | 432 ms |
| 60 ms | 60 | 0 | 397 ms |

A shorter wait leaves a reply unconfirmed more often where the lock's holder is only slow. That cost was not measured on real mounts.

**One guess per 10 ms.** After a guess, the next waiting GETATTR is guessed within microseconds, before the first can have released the lock. A pause of 10 ms between
guesses gained nothing and was removed: `missing_knowledge_of_calls_…` got a wrong `ESTALE` at 3 of 40 seed offsets, against 1 of 20 without it, and one of 20 offsets
of the healthy workloads stalled for 4.2 s. In the traced failure the deadlock was real, and nothing told the two waiting GETATTRs apart. Healthy runs need the guess
too, in about 4 of 200 seeds.

**Fewer candidates.** In nine traced failures with starved threads, the guess hit an `fstat`. By their requests, a starved thread held the lock in most, without any deadlock.
The guess now has four more conditions. It stays a guess.

| Condition | What it excludes |
|---|---|
| All conditions have held for 10 ms | The moment at which a starved holder wakes up, and the next GETATTR after a right guess |
| The GETATTR follows the revocation and its hazard | An `fstat` that a second revocation has marked. A holder that is marked twice keeps its count |
| The thread has checked no regular file since the revocation gave up | A `stat` before the `fstat`. A hidden `link` of another user's file is excluded too, and then waits for two lease terms |
| Nor has it opened a file, ended a change, or sent a LOOKUP after a GETATTR | Threads that work in another directory, which each later revocation marked again. Their next call is queued behind the probe |

| Starved threads without system calls | Seeds | Wrong `ESTALE` from the guess |
|---|---|---|
| Before | About 270 | 4, of which 3 were traced |
| The first two conditions | 800 | 2 |
| The first three, on seeds 400 to 1199 | 800 | 5 |
| **All four**, on the same seeds | 800 | 2 |

In one of those two, a path walk and an `fstat` sent the same two GETATTRs as an exchange between their directories. Clearing the marks of sleeping threads was rejected:
a holder also sleeps while the mount has not yet read its request.

Healthy threads got no wrong `ESTALE` in 1,500 seeds. None of the 900 with `UnknownSystemCalls` stalled, and 3 of the 600 with `Mixed` did. Two waited about 540 ms for the timeout
of a name that a thread without an id had renamed. One waited for two lease terms; by its requests, `/proc` did not show the holder's thread, which is then never marked.
