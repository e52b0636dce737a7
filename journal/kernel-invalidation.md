# Invalidating the kernel's names

[kernel-coherence.md](kernel-coherence.md) has replaced the mechanisms chosen here.

## Problem

A mount may acknowledge a revocation only when its kernel no longer resolves the leased names. Entry
notifications take the directory lock, and the kernel holds that lock during a create. Two mounts that
create in one leased directory therefore wait for each other.

## Options

Measured on Linux 7.3 with two mounts on one loaded 32-core machine. Both mounts cache an absent name
in a new directory and then create at once, ten times. On one mount a thread calls `getcwd` in a loop
in another directory, and a tmpfs is mounted below a third.

| Option | Both creates return after | `getcwd` failures | Submount |
|---|---|---|---|
| Increment the epoch when expiry is blocked for 20 ms | 32-50 ms | 34 of 1.5 million | detached |
| Expire entries, else wait for the latest timeout under the lease | 3.3-4.5 s in 9 of 10 | 0 of 24 million | kept |
| The same, waiting only for the names, whose timeout is the directory's unchanged time (200 ms at least) | 211-327 ms (4 rounds) | not run | kept |

The third is the default. The first remains as `--epoch-invalidation`. A directory that has been
unchanged for seconds is the subject of [directory-lock.md](directory-lock.md).

## Wrong guesses

- The plan was to use the epoch wherever the kernel has it, and fuser's documentation says that it
  keeps submounts. `fuse_dentry_revalidate` treats an old epoch as an invalid dentry, so the VFS calls
  `d_invalidate` on every path component. A build that gets `ENOENT` from `getcwd` because of a create
  in an unrelated directory has received a wrong answer.
- Holding an invalidation back until the racing reply has been written is not enough. Revalidation
  takes no lock, and the requesting thread sets the timeout when it next runs. With that thread starved
  for 700 ms, a renamed name stayed visible in 2 of 2 runs. The adapter now waits for evidence in
  `/proc` that the thread has run; `posix/delayed_reply.rs` is the regression test. The first version
  of that test passed without the fix, because its `stat` did not start with the racing LOOKUP or had
  no lease yet.

## Considered and not built

- `inval_entry` in place of expiry is immune to the reply race, but unhashes the dentry: the same harm
  as the epoch, and `/proc/self/exe` of a running compiler gains " (deleted)".
- Invalidating only the directory's attributes, which never blocks, and holding the GETATTR of each
  path walk until the expiry is done. The next create sends that GETATTR with the directory lock held,
  and the request does not show it, so the cycle only moves into the mount. It does work while this
  mount's own request holds the lock: see [directory-lock.md](directory-lock.md).

## Replies that are applied after their timeout

A revocation waited for a starved thread only until the recorded timeout. With a timeout of about 300 ms and a
thread starved for 850 ms, a renamed name stayed visible (`posix/delayed_reply.rs`). A cut-off mount had the same gap.

| Option | Result |
|---|---|
| Delay the acknowledgement until the thread has run | Not built: the shard stops waiting at the end of the term |
| `inval_entry` for that one name | Not built: a directory would lose its working directories and submounts |
| Hold all path walks through the directory until the thread has run | Not built: `/proc` cannot show whether a runnable thread was preempted before or after it applied the reply, so one niced process would stall a directory |
| Hold a walk only if the shard contradicts the reply | Chosen |

A warm call sends no request, so it pays nothing. A cold one stores its name in the thread's record.
