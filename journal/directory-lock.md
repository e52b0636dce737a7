# Living with the kernel's directory lock

[kernel-coherence.md](kernel-coherence.md) has replaced the mechanisms chosen here.

## Problem

The kernel holds a directory's lock during a change or a lookup in it, and the expiry of a name needs that
lock. A request that waits for a revocation can therefore block the invalidation that another request
waits for. And during an own change, the kernel still answers with the name's previous state.

The figures are from `posix/directory_lock.rs`: two mounts with 500 cached names each, entry timeouts of
about 11.5 s (`lease_term=30s`), a debug build, and a machine with a load of 140.

## Two mounts change a stable directory

| Option | Result |
|---|---|
| Wait for the timeouts | 11.9 s, and 12.0 s in a split directory |
| Let a create return early, and wait in `close` | Not built. `mkdir`, `unlink` and `rename` have no `close` |
| The shard refuses a change from a client with an unacknowledged revocation | Not built. In a split directory each shard sees only one of the two changes |
| Drop the own names before every change of a stable directory | Not built. A build in its own tree would lose its cached names at each output |
| Ask the shard for other holders; if there are any, answer `ESTALE` and drop the own names | Chosen. 17 to 38 ms for a create, `mkdir`, `unlink` or `rename` on both mounts |

The question costs one round trip, and only if the kernel holds names and the mount has not changed the
partition within 200 ms. The `ESTALE` uses up the kernel's one repetition, which a lost race to create a
file also needs for its permission check. In that case the adapter checks the mode itself.

At first only names with more than the minimum timeout were dropped. Four mounts that unlink files which
they have just read (`bench run --workers 64 --duration 1s create read-cold unlink`, debug build, four runs)
then reached 1,980 to 2,590 unlinks/s with stalls of 510 to 800 ms. Dropping any cached names gives 3,010 to
4,250 unlinks/s. Two of those four runs still had one stall of 330 to 370 ms, which is traced [below](#the-remaining-stalls-traced).

## One mount changes, the other reads

This was not expected to stall, and took 11.4 s. A listing met the name that a cross-shard `mkdir` had
locked, the `mkdir` waited for its revocations before it unlocked the name, and the reader's invalidation
waited for the listing. After the unlock, the rule that a new directory is shown only after its revocations
formed the same cycle. Now the transaction unlocks first, and the reader's mutations wait in place of its read.

`ESTALE` is no option for a LOOKUP: `mkdir` does not repeat a failed lookup of its last component.

## The previous state of an own new name

A test delays the reply to a rename of a directory, closes a file below the new name on another mount,
and opens it on the first. The open failed with `ENOENT`.

| Option | Result |
|---|---|
| No timeout for the LOOKUP that precedes the change | Impossible: the request does not show its purpose |
| Answer `ESTALE`, and give the repeated LOOKUP no timeout | Not built. It repeats the path walk of every `mkdir` |
| Revoke the writer's lease when another client reads a new entry | Not built. It costs a log write and the writer's cache |
| Invalidate the directory's attributes and hold each GETATTR | Chosen. It costs one notification, and path walks through that directory wait for the change |

Holding a GETATTR is safe here, unlike during a revocation: the pending request owns the lock, so no
thread that sends a GETATTR can hold it.

The first version counted a thread that was blocked after its reply as unfinished for 200 ms, as
invalidations do. Eight threads that renamed between two directories then fell from 7 ms to about 75 ms
per rename: the previous renamer was waiting for the lock of the held one. The kernel takes no sleeping
lock between the reply to a rename and the move of its entry, so a blocked renamer has finished.

## The remaining stalls, traced

Storms still stalled for 300 to 400 ms. Each mount logged its invalidations, slow mutations and the `wchan` of
threads with unapplied replies. Figures are from release builds on 32 cores of a VM whose speed varied by 30%.

| Symptom | Cause | Fix |
|---|---|---|
| Unlink after reads: three mounts timed out on one name each | After its `ESTALE` the call got a new lease, and its LOOKUP cached the name again | No names until the repeated call has returned |
| Write-then-rename: three renames waited 290 to 298 ms | The lease was revoked during the rename, so nothing covered the moved timeout | The pending invalidation takes the target over |
| All creates of one directory wait 340 to 370 ms, 0.35 s into a storm | The split revokes the directory's attributes. A thread had looked the directory up and then waited for its lock, so its reply counted as unapplied for 200 ms, and the backoff after `Conflict` added the rest | `wchan` tells that wait from one within the reply |
| A change waits 1.2 and 1.6 s for a mount with 5,000 names and 8 readers (found by reading the kernel's locking) | One name was expired per round trip of the lookups | Hold path walks during a slow expiry: 36, 41 and 49 ms |
| Simulated only: a change blocks the revocation of the split that it conflicts with | The retries kept the lock | `Conflict` becomes `ESTALE` |

| Runs of 1 s, 64 threads, with an operation above 250 ms | Before | First two fixes, and `wchan` without `lookup_open` | With it |
|---|---|---|---|
| Create | 3 of 6 | 7 of 13 | 0 of 3 |
| Write-then-rename | 4 of 6 | 2 of 6 | 0 of 3 |

The first two fixes were not timed apart; each has a simulated test that fails without it. In an open loop of 2,500
creates/s with one storage node paused, the longest create took 26, 31 and 263 ms before. With the fixes and the later
split below, it took 24, 33 and 31 ms. So the pause was not the cause.

Wrong guesses and failures:

- The first list of kernel functions was written from memory and one trace of a rename. Linux 7.3 takes the lock for a
  create in `lookup_open`, so the create stall stayed although no invalidation timed out. Sampling `wchan` found it. An
  unknown name costs the 200 ms again, but no wrong answer. A test in `procfs.rs` now blocks ten calls on the lock.
- The stall of 4 to 5 s with 2,000 clients was not reproduced. With 400 library clients and 4 mounts the longest unlink
  took 151 and 338 ms on a loaded machine. Its length matches the entry timeouts of a stable directory on the mounts.
- "An own change in the last 200 ms" was taken as proof that no other kernel holds names for long. Two mounts can both
  have that in a split directory, so it was replaced by the rule of the first holder.
- A name that a rename moved to another shard could outlast that shard's term, which is renewed at other times. Refusing
  it made such renames fail the existing test for a needless `ESTALE`, so the target's session is renewed first.

## What runs under the lock

Counted with `perf record -e fuse:fuse_request_send` and the mounts' RPC counters: 64 threads, 4 mounts, 4 directories.

| Call | FUSE requests | Round trips | Log writes |
|---|---|---|---|
| Create with `O_EXCL` | LOOKUP, CREATE | 2 | 1 |
| Rename of `NAME.tmp` to `NAME` | 2 LOOKUP, RENAME | 3 | 1; 2 for a random temporary name in a split directory |
| Unlink | LOOKUP, UNLINK | 2 | 1; for an inode in another shard 2, formerly 3 (not timed) |

No LOOKUP can be dropped: the kernel sends it, and it does not say that a change follows, so I7 requires the round trip.
A file of `tar x` takes 10.4 requests: LOOKUP, CREATE, 1.9 WRITE, GETXATTR, 3.1 SETATTR, FLUSH and RELEASE. Its times,
owner and mode are already part of the commit. CREATE and FLUSH are 82% of the time that `tar` waits.

## Splitting at 256 creates per second was a loss

| 3 metadata nodes, alternating runs of 1 s, per s | Split at 256 per s | No split |
|---|---|---|
| Create | 3,485, 3,172, 3,246 | 3,043, 3,878, 3,943 |
| Write-then-rename | 1,910, 1,987, 1,791 | 1,966, 2,217, 2,300 |
| Cold read | 24.1k, 22.3k, 19.5k | 29.1k, 31.2k, 32.1k |
| Unlink | 4,463, 4,377, 3,868 | 5,881, 6,333, 7,131 |
| First listing with `stat` | 59k, 69k, 55k | 110k, 104k, 121k |

The guess was that renames pay for it, but a `.tmp` suffix stays in its shard. Files from before the split have their
inode in another shard, and readers need a lease per partition. A directory is now hot at half of
`directory_split_entries` per second, 4,096 by default. The price is a larger split: two runs of 7 s that reached 8,192
entries had a longest create of 99 and 78 ms. A cheaper rename between partitions with one leader was not built: they
are separate Raft groups, so it would save a message but neither log write.
