# Living with the kernel's directory lock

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
4,250 unlinks/s. Two of those four runs still had one stall of 330 to 370 ms, whose cause was not traced.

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
