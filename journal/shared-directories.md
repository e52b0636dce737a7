# Round trips under the directory lock

## Problem

The kernel serializes a mount's changes of one directory. With 4 mounts and 4 directories, the rate is at most 16 divided by the time
under that lock. Write-then-rename and unlink had also become a fifth slower than in the first release.

`perf record -e fuse:fuse_request_send -e lock:contention_begin -e lock:contention_end` on the benchmark shows that time. The table has
mean microseconds of one run with 64 threads, on an idle 32-core VM with Linux 6.18:

| Under the lock | First release | Before these changes | After |
|---|---|---|---|
| Create: GETATTR, LOOKUP, CREATE | 200, 540, 2,750 | 260, 320, 3,140 | 170, 260, 220 |
| Rename: 2 LOOKUPs, GETATTRs, RENAME | 1,130, 190, 2,130 | 1,490, 360, 2,620 | 440, 310, 2,830 |
| Unlink: LOOKUP, GETATTR, UNLINK | 530, 160, 1,670 | 800, 180, 2,130 | 170, 150, 170 |

**The regression was not mainly the extra requests.** [Exact directory times](times.md) add one GETATTR under the lock per rename on this kernel, which
is 4% of its time. Most of the loss was that each lookup took 0.2 ms longer and each commit 0.4 to 0.5 ms. That was not bisected, and the commit is still as slow.

## Changes

| Change | Gain by itself, per second unless stated |
|---|---|
| Answer a GETATTR from the `Attributes` lease if `/proc/TID/syscall` shows a call that returns no times | 89 and 102 round trips to 65 and 62 |
| Answer the LOOKUP before `O_EXCL` as absent, if `/proc/TID/stack` shows the last component | Creates 4,389, 3,958, 4,094 to 4,431, 4,621, 4,352 |
| Answer CREATE at once without timeouts. `open` then sends a GETATTR outside the lock, which waits for the commit and carries its error | Creates 4,434, 3,732, 3,883 to 5,743, 5,184, 5,224. Write-then-rename 1,937, 1,827, 1,949 to 2,487, 2,260, 2,328 |
| Read a rename's source during its path walk | Write-then-rename to 2,570, 2,338, 2,449 |
| Answer the LOOKUP of a rename's target as absent | Write-then-rename to 2,809, 2,459, 2,519. The last three together: 51 round trips to 26 |
| [Removal leases](removal-leases.md) on blocks of reserved inode numbers | Unlinks 5,143, 4,665, 5,040 to 10,648, 9,141, 9,647 |
| Fetch the block's files after the grant | Unlinks to 20,277 and 22,504 |
| Keep two FUSE readers after a backlog | Creates 10 to 12%, write-then-rename 9 to 12%, unlinks 12 to 20%. Warm reads gain 8 to 15% with 16 threads and lose 1 to 17% with one |
| Count concurrent misses of an early reply once, and keep prefetched names at a sweep | 26 round trips to 23.4 (one run) |
| A prefetch does not suspend early replies | To 22.4 and 22.6 |
| Each early reply offsets a later suspension | To 21.0, 21.2 and 21.3, together with other changes of that day |

## Result

Three alternating runs of 2 s. "Off" is the same binary without early creates, the two rename changes, removal leases and the second reader.

| Per second | First release | Off | Now | MooseFS | Ratio of medians; target 2 |
|---|---|---|---|---|---|
| Create | 4,158, 4,404, 4,151 | 3,923, 3,794, 3,815 | 5,866, 5,637, 5,880 | 3,429, 3,491, 3,187 | 1.71 |
| Write-then-rename | 2,093, 2,272, 2,242 | 1,858, 1,739, 1,833 | 2,948, 2,784, 2,837 | 2,623, 3,210, 3,308 | 0.88 |
| Unlink | 5,679, 6,336, 6,105 | 4,768, 4,605, 4,827 | 26,145, 25,893, 25,650 | 15,481, 14,701, 15,069 | 1.72 |

At a round trip of 1 ms, one run gave 3,568, 1,698 and 17,465 against the first release's 2,082, 1,004 and 2,589.
A run of 10 s, in which the directories split, gave 5,328, 2,906 and **only 4,067 unlinks** against 4,077, 2,059 and 3,409.

| Miss | Bottleneck | Roofline |
|---|---|---|
| Create | No longer the lock. Each thread waits for three syncs in sequence, on a disk that 9 nodes share: 3.5 ms in `open`, 6.9 ms in `fsync` | The lock allows 16 / 0.65 ms = 24,600. The target needs 9.3 ms per file instead of 10.9 |
| Write-then-rename | The lock: 2.8 ms for the commit and 1.4 ms for 7 local requests. Random choice of directories keeps it 75% busy | 16 / 4.2 ms = 3,800, or 5,700 with free requests. The target needs 1.9 ms |
| Unlink | Three local requests of 0.16 ms under the lock, and about 50 ms at the start to revoke the readers' leases | 16 / 0.49 ms = 32,700 |
| Unlink after a split | Most of the first 8,192 files have their inode in another shard than their name, so no lease covers both | Two commits under the lock: 16 / 5 ms = 3,200 for those files |
| 21.2 round trips; target 20 | The lock is FIFO, so 8 threads rename in turn and then all create, `fstat`, close and prefetch while it is idle | 8 x 1.5 + 1.5 + 1 + 1.5 + 1 = 17. A commit takes 1.7, and the first files wait for leases |

## Removed again

These changes made a right answer depend on a guess, so they were removed, and the gains above with them. Each patch
restores one of them on the named commit. To restore all, start from `e10c3f5` and apply them in this order.

| Patch | Applies to | Why it was removed |
|---|---|---|
| [exclusive-create-lookup.patch](../experiments/exclusive-create-lookup.patch) | `e10c3f5` | It answered "absent" if `/proc/TID/stack` had the names of certain kernel functions, which any compiler can inline |
| [rename-lookups.patch](../experiments/rename-lookups.patch) | `5228e30` | The same for a rename's target. The prefetch of the source guessed the call from the order of its requests |
| [early-creates.patch](../experiments/early-creates.patch) | `7dfb8ac` | The kernel saw a create succeed before the shard had decided, so `inotify` reported creates that failed. A lost race also used up the call's one repetition after `ESTALE` |

The shard still executes `CreateReserved`, which mounts of 0.2.0 send.

## Not built

| Option | Reason |
|---|---|
| Answer a RENAME with `ESTALE` and wait in the repeated path walk | A committed change could report a failure. Only `open` sends a request after it unlocks |
| Answer the LOOKUP of a source from the last known entry | The kernel decides some errors from it, and skips a rename of two names that seem to be one file |
| Skip the target's LOOKUP in another or a sticky directory | The kernel checks the right to remove only a target that it knows |
| Lease a range of name hashes | All mounts' names fall into every range. Their inode numbers do not |
| Lease the whole directory to the mounts in turn | Threads that choose among 4 directories would soon all wait for one |
| A timeout for a hot directory's attributes | It would save half the requests of an unlink, but no notification invalidates only the times |
| Early creates under a read lease | They would help parallel `O_EXCL` creates in a private directory, but the new name could have no timeout |
| Answer an unlink before the inode's shard has dropped the link | `fstat` would show the old link count |

## Wrong guesses and traps

- With creates outside the lock, [staging](small-file-packs.md) was expected to pay again. It lost 8%: 4,608 and 5,287 creates against 5,056 and 5,725.
- Moving `fsync` and the commit of a create off the FUSE reader gained 5% over the better of two runs, and was not kept. Four readers were no faster than two.
- The block's files were first fetched after enough unlinks had waited for a commit. None does under the lease, so each still paid for a LOOKUP.
- Two LOOKUPs after one permission check are not always a source and a target: the first can be a directory in the target's path.
- Only the run of 10 s showed cold reads of 5,213 per second instead of 29,649. Each file from before the split made the prefetcher scan 4,096 candidates again. With one scan per 64 misses, a loaded machine read 11,320 instead of 2,490 (one run each).
- The simulator first required all removals of a job to be lost as one suffix, and 1 of 200 seeds failed. A split directory has one log per shard.
- The call number in `/proc/TID/syscall` can mislead. That of `fstat64` in a 32-bit program is `removexattr` on x86-64, and an `io_uring`
  worker has the registers of the thread that created it. Both have a stack pointer below 2^32, so such a line counts as unknown.
