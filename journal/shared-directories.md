# Round trips under the directory lock

## Problem

With 8 threads on each of two mounts, a write and rename in one directory took 89 round trips. The kernel serializes the threads
of a mount, so each waits for 8 times what runs under the lock:

| Under the lock | Round trips per file |
|---|---|
| Permission checks: a GETATTR for the create and two for the rename | 3, since [directory times are exact](times.md) |
| LOOKUP of the temporary name twice, and of the final name | 3 |
| Two commits | 4, or 3 with [early replies](early-replies.md) |

The commits alone make 24. Less needs a wait outside the lock.

## Options

| Option | Result |
|---|---|
| Answer a GETATTR from the `Attributes` lease if `/proc/TID/syscall` shows a call that returns no times | **Kept.** 89 and 102 before, 65 and 62 after, at 20 ms. Any doubt takes the exact path |
| Answer the LOOKUP of a changing call without asking | Not built. The request does not show whether it is the last component, and a wrong answer for another one fails the call |
| Tell the last component from `/proc/TID/stack` | **Kept for `O_EXCL`**, if the caller may write to the directory. On loopback 4,389, 3,958, 4,094 creates per s before and 4,431, 4,621, 4,352 after. Without root, or with other function names, the shard is asked |
| The same for `unlink` and `rename`, from the last known entry | Not built. The kernel would drop a link of the wrong inode, or skip a rename of two names that seem to be one file |
| Lease a range of name hashes | Not built. Both mounts' names fall into every range, so each create would revoke one |
| Lease the whole directory to the mounts in turn | Not built. 16 threads times two commits are 48, the same as 8 threads with their lookups |
| Lease the one name that a mount has created | Not built. It is exact, and would save 1 of 7 |
| Keep a random temporary name in the shard of its final name | Impossible: the final name is unknown at the create. Names with a [known suffix](../docs/design/metadata.md#namespace) already stay |
| Answer an unlink before the inode's shard has dropped the link | Not built. `fstat` would show the old link count. Only the files from before a split, at most `directory_split_entries`, cross shards |
| Answer `ESTALE` and wait in the repeated path walk | Not built. A committed change could report a failure |

## Traps

The call number in `/proc/TID/syscall` can mislead. That of `fstat64` in a 32-bit program is `removexattr` on x86-64, and an `io_uring`
worker has the registers of the thread that created it. Both have a stack pointer below 2^32, so such a line counts as unknown.

## What remains on loopback

Of the sampled time under the lock, LOOKUPs took 21 to 25%, GETATTRs about 5% and commits the rest. A timeout for a hot directory's attributes would
save the GETATTRs, but no notification invalidates only the times, so `stat` would miss changes. Three alternating runs, per second:

| 4 mounts, 64 threads | First release | Now |
|---|---|---|
| Create | 3,985, 4,058, 3,745 | 4,128, 3,889, 3,921 |
| Write-then-rename | 2,114, 2,146, 2,094 | 1,770, 1,766, 1,804 |
| Unlink | 5,845, 5,769, 5,395 | 4,801, 4,602, 4,721 |
| Cold read, thousands | 36.0, 35.5, 33.9 | 25.4, 27.3, 28.5 |

Before usage accounting, access times and latency reports, the medians were 0%, 8%, 18% and 20% below the first release. The last three gaps are not traced.
