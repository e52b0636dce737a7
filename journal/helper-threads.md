# System calls of the mount on itself

## Problem

`ESTALE` was the only tool for four purposes: to release a directory lock, to repeat a permission check, to keep a rename
from being skipped, and to retry the move of a dentry. The kernel repeats a call once, and only some calls. So each use
needed `/proc` and competed with the others:

- A move waited for 50 ms without changes, to save the repetition. `getcwd` failed in 28 of 30 runs without that pause.
- Hidden callers were checked against an old mode, waited for name timeouts, and got `ESTALE` in 12 of 2,304 racing renames.
- 1 of 60 simulated runs with visible callers stalled, and 3 of 60 with hidden ones.

## Options

Kernel functions were read in Linux 6.12, and the notifications also in 7.x.

| Option | Result |
|---|---|
| `FUSE_NOTIFY_INC_EPOCH` | An old epoch fails the revalidation, so each walk detaches the mounts below each component |
| `FUSE_NOTIFY_PRUNE` | It takes inodes, so it misses absent names and dentries in use |
| Check permissions again in the mount | No request follows `access`, a cached walk or a refusal |
| Acknowledge a `chmod` only after the kernel has applied it | An inode without a lease has no revocation |
| A helper moves a directory to a temporary name in its new parent, with retries | Not built. `getcwd` would show that name |
| **Helpers revalidate names, apply modes and test the lock** | Chosen. It needs nothing from `/proc` about the caller |

`lookup_fast` revalidates without the directory lock, and `LOOKUP_REVAL` overrides the timeout. A helper gets that flag by
receiving `ESTALE` itself. An absent name sends no request when it is invalidated, and the helper then blocks on the lock.
Its `wchan` is the evidence; an unknown function name only costs the wait for the timeout. The state `D` would not do,
since memory reclaim and a FUSE wait after `SIGSTOP` have it too.

An [earlier entry](moved-directories.md) rejected calls on the own mount, because a killed mount would never exit. A helper
therefore gives up the process's descriptors first, so `/dev/fuse` closes with the other threads.

For a skipped rename, an alias of the target needs no proof that the call is a rename: it is a true answer for any change.
It had been rejected for its second page cache, which it lacks if it cannot be opened.

This removed the repeated permission checks and their hold on writes, the uncached directories of repeated calls, the proof
of a rename from adjacent requests, and the waits for an idle mount. `ESTALE` stays for visible changes that meet many stale
names, because each thread that is queued for the lock would otherwise compare all of them.

## Measurements

Development build on a loaded machine, one run each. The hidden mount lacks `CAP_SYS_PTRACE`, and except in the third row also
`CAP_DAC_READ_SEARCH`.

| Case | Visible | Hidden |
|---|---|---|
| Wrong `getcwd` after a move that follows an own change | 0 of 30 | 0 of 30 |
| Wrong `access` after a `chmod`, while two processes overwrite, extend or truncate the file | 0 of 300 | 0 of 300 |
| Longest call of 4 changing processes, with `io_uring` and 32-bit callers as hidden ones | 83 ms | 182 ms |
| Longest create of 32 processes that meet 3,000 hazards | 0.27 s | 1.9 s |

The last figure is probably 32 comparisons of all names. One listing per caller would be cheaper, but it was not built, because a listing
first reads up to 65,536 entries however few names are stale.

In 60 simulated runs each, no call took 500 ms with visible callers or hidden system calls. With mixed callers, 3 runs had a call of
0.55 to 0.58 s. The two that were traced followed a rename without a thread id, which nothing confirms while another thread holds the lock.

## Wrong guesses

- A helper that blocks was thought to prove that no dentry is to come. A listing's thread can still be about to make it, so a
  revocation now first waits for the lock.
- That wait covered only the revoked directory. A reply also has the attributes of subdirectories, and 2 of 24 runs stalled for 4 s.
- A reply during a pending change was counted as holding the lock, so two mounts waited out each other's 100 ms.
- Helpers spared the source of a directory rename that was not known to be applied. That stalled 8 of 20 searches with mixed
  callers for 500 ms, and protected little, since any path walk without a lease revalidates it too.
- A rename was thought to move only the dentry that is hashed at its source. It also moves one that a revalidation has just
  unhashed, whose recorded parent was then wrong.
- Callers without a thread id share one record, so one's change ended the mark of another's repetition, and a second move then failed
  that call. Their mark now lasts for one to two sweep periods.
