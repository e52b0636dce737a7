# One owner for the kernel's cache

## Problem

Thirteen mechanisms kept the kernel's names within their leases. Most existed for one reason: a revocation was acknowledged
after the names were expired, expiry needs the directory lock, and a change holds that lock while it waits for other mounts'
acknowledgements. The others guessed from `/proc`, 17 kernel function names and timers whether a reply was applied, and an
unreadable entry counted as applied. This replaces the designs in [kernel-invalidation.md](kernel-invalidation.md),
[kernel-timeouts.md](kernel-timeouts.md), [directory-lock.md](directory-lock.md) and [moved-directories.md](moved-directories.md).

[helper-threads.md](helper-threads.md) has since replaced the choices for repeated calls and hidden callers.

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
| Drop all names where the call can take a lock, and give none for 1 s | Chosen. A rename's other directory is guessed from recent changes, and 3 of 200 simulated runs, each with 17 bursts of conflicting changes, still waited one term |
| Drop all names of the mount | Not built. Parallel renames in one directory would keep every other directory uncached |

## Callers that `/proc` does not explain

`ESTALE` releases the lock only if the call is known to be repeatable. Any other lock holder waited for all timeouts of
its directory: 4.5 s for `io_uring`, 32-bit programs and mounts without `CAP_SYS_PTRACE`, and for a rename that had used
its repetition. The reply of a thread that then queued for the same lock was never confirmed, which made that 10 s and more.
The kernel functions below were read in Linux 6.12.

| Option | Result |
|---|---|
| Tell a permission check from `fstat` by its request | Impossible. Both call `fuse_do_getattr`, and the owner's check asks for no ACL |
| Drop names without the lock | `FUSE_NOTIFY_PRUNE` takes inodes, so it misses absent names. The epoch detaches mounts |
| Answer the only waiting GETATTR if the purge is blocked | A guess: a preempted thread can hold the lock |
| No timeouts for hidden callers | Exact, but a container without `CAP_SYS_PTRACE` would pay a request per path component |
| Short timeouts on the whole mount after a hidden change | Not built. One 32-bit tool would slow every other program |
| **Compare the revoked names with the shard** | Chosen. It is right for any caller, and most revocations change no cached name. It costs a lookup per name, so it starts after 10 ms, on one GETATTR per directory |
| **Timeouts of 500 ms for a hidden caller and in the directories that it changes** | Chosen, for a name that has changed. Each name now records its own timeout |

In the simulated bursts of conflicting changes, the longest call of 12 runs with hidden system calls took 0.55 to 1.02 s,
and 1.3 s in a later run. With callers of all kinds on one mount, 2 of 12 runs still waited for a long timeout.

## Moved directories

The barrier that freed the kernel's locks left `ESTALE` for a `rename` (20 of 20) and a `mkdir` (2 of 126) as the first call,
and `ELOOP` for a former ancestor. A second kernel id had been rejected because own changes reach only one cache and `getcwd`
does not follow. Caching neither id solves the first, and using an alias only where a move fails limits the second. The tests
now allow no failure.

## Wrong guesses

- A mark of a repeated call was thought safe to expire after `request_timeout`. A call that had waited that long got its second `ESTALE`.
- A repetition was thought to end within the 1 s without names. With 100 processes queued for the lock it did not, and 4 of 8 bursts
  waited for a term. The names now stay uncached until the repeated call has sent its change.
- Dropping a directory's names was thought to prevent further hazards. The attributes in unconfirmed replies made new ones in a split directory.
- The timeout of an unconfirmed reply was bounded by the mount's longest one. A hidden caller then still waited for a whole term.
- The record of a name was thought to stay true after an own change of it. The shard then contradicted names that the kernel no longer
  had, which still stalled 1 of 6 runs of hidden callers for 4.5 s, and a rename for 3.7 s.
- An unconfirmed reply had the same fault: the submitter of an `io_uring` create sleeps with one. After that fix the longest call of 8 runs
  took 200 ms. Without `CAP_SYS_PTRACE`, 64 parallel creates in a split directory once took 5.5 s on a loaded machine, which is unexplained.
- Letting an unlink or a rename wait 50 ms for an idle mount, in order to move a dentry, stalled 1 of 6 simulated runs.
- Only this mount's changes were thought to predict a rename's other directory, and comparing names after 10 ms was thought harmless
  in the path walk of a repetition, which then took the lock before the purge. Together they stalled 3 of 60 simulated runs for 1.6 to 1.7 s.
- A listing's reply stayed unconfirmed while its thread queued for the lock again, although a change had held that lock in between.
  A hidden caller then got `ESTALE` after 1 s.
  After these fixes 1 of 60 runs still stalls, where another rename moves a cached name into the directory of a repeated call.
  With hidden callers, 3 of 60 runs have a call of 1.6 s, which is unexplained.
- The age of a waiting GETATTR included pauses of the mount, so a call could be overdue, and get a second `ESTALE`, right after one.
- The simulation found four more. A `stat` whose move had failed left a mark that kept the thread's next change from releasing
  its lock, for a stall of 1.9 s. A later change of the thread was taken as proof that a move had succeeded. And the table of
  locations moved a directory whose name a file had since taken. A late reply moved a dentry back after a confirmed move.

## Measurements

Release builds on an idle machine with 32 cores, run alternately, with 4 mounts and 64 workers. Medians, with ranges.
The right column of the first table also contains other changes, such as exact directory times.

| 3 runs | Version 1 | With this module |
|---|---|---|
| Warm stats/s | 12.0M (11.7M-12.4M) | 12.5M (12.5M-12.6M) |
| Warm failed lookups/s | 16.6M (16.5M-17.1M) | 17.1M (16.8M-17.4M) |
| `make -j16` of git, s | 15.9 (15.8-16.7) | 16.6 (16.6-17.7) |
| No-op `make`, s | 0.62 (0.60-0.64) | 0.64 (0.64-0.66) |

| 5 runs | The commit before | With this module |
|---|---|---|
| `mix`, per s | 72.7k (68.5k-79.9k) | 76.9k (76.3k-81.0k) |
| `create-rename`, per s | 2,154 (2,021-2,228) | 2,184 (2,083-2,237) |
| `make -j16` of git until it stopped at a missing directory, s | 8.79 (8.22-9.19) | 8.55 (8.37-9.18) |

One build of git sent 6,226 LOOKUP and 7,603 GETATTR requests, against 9,736 and 6,286 in version 1.

## Reasons for smaller rules

- Kernel timeouts stop during a suspend, and all clocks of a virtual machine can stop during its pause. So the mount
  ends all leases when the sleep hook tells it to, and when the wall clock steps forward.
- New handles of an open file that another mount has truncated use direct I/O, because no notification lowers the
  kernel's size.
