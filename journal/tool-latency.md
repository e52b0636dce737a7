# The latency of `tar`, `git`, `rsync` and `make`

**Problem.** Below `--own-children`, a file of `tar` took 1,988 us, and a commit by itself about 1,000 us. **The targets for these tools are still missed.**

## One file of `tar`

It took about 1,400 us in a build without LTO, with the nodes' data on tmpfs. It needs one RPC and 1.08 log entries, and the CPU profile is flat.

| Part | us |
|---|---|
| 8 FUSE requests that wait for no commit | 45-55 each, of which about 30 wake the caller |
| FLUSH, until the RPC is sent | 70 |
| The commit | 560-650 |
| FLUSH, from the RPC's reply to its own | 120 |
| Waking `tar` and the reader thread after that wait | 90 |
| RELEASE | 35 |
| One read of `/proc` per WRITE | 3-8 |

So most of the time outside the commit goes to waking threads on other cores. The commit remains because `close` makes data durable.

## The assembler's data lease

An assembler reads its output through `O_RDWR`. That page can be mapped, so the READ needed the lease of the file's data: two commits and a query.

| Option | Result |
|---|---|
| Log the grant like any change under the write lease | Chosen, with batched releases |
| Let the directory's lease imply it | The shard would have to derive the grants at each recall, rename and replay |
| Request it at each create with `O_RDWR` | Two log entries for files that nobody reads |

| Per object, with `make -j4` and 400 units on a busy machine | Before | After |
|---|---|---|
| Time in READ, us | 2,564 | 415 |
| Log entries | 3.66 | 1.83 |
| Time of `make`, ms | 15.4 (12.5-16.0) | 14.4 (13.0-14.5), within the noise |

Outside an owned tree the lease still costs a commit and a query.

## Large directories

A split directory has no write lease, so each create and removal in it waited for a commit. A directory in an automatic tree therefore no longer splits for its size.
The price is that one which grows beyond 32,768 entries there stays in one shard. An explicit tree still splits.

## Times

Three alternating runs against commit `c86ff1ef` on a VM with 32 cores, with 6 storage nodes and 2,000 files of 4 KiB. The new build has the two changes above and
the [FUSE codec](fuse-codec.md), but not the [polling of metadata nodes](../docs/design/raft.md#serial-commits). The host was contended in the old build's third run and in the new build's
second and third, so **only the first pair is comparable**, and only the last two rows differ by more than the noise.
The floor is a minimal FUSE server that waits 350 us per commit. Its second figure is with 100 us of polling for requests.

| us per file or call | ext4 | Floor | Old | New | Target |
|---|---|---|---|---|---|
| `tar x` | 33 | 627 | 1,640, 1,487, 2,433 | 1,457, 1,781, 2,414 | 650 |
| `git clone` | 77 | 688 | 1,533, 1,467, 2,785 | 1,342, 1,678, 2,418 | 650 |
| `git worktree add` | 64 | 689 | 1,335, 1,464, 2,651 | 1,279, 1,605, 2,692 | |
| First `git status` | 24 | 56 | 63, 79, 83 | 61, 80, 96 | |
| `rsync -a` | 92 | 1,341 | 2,005, 2,055, 4,088 | 1,997, 4,135, 3,159 | 1,000 |
| `rm -rf` | 23 | 134, 81 | 178, 162, 231 | 143, 163, 240 | 70 |
| SQLite insert without syncs | 29 | 923, 408 | 713, 691, 1,047 | 733, 1,117, 936 | 1.5 times the floor |
| HDF5 flush | 288 | 609, 459 | 604, 612, 873 | 585, 932, 769 | 1.5 times the floor |
| Write of 1,000 bytes | 3 | 77, 39 | 60, 59, 85 | 52, 87, 68 | 1.5 times the floor |
| Create by 8 processes in a directory of 12,000 | | | 634, 648, 958 | 324, 392, 462 | |
| `rm -rf` of that directory | | | 1,222, 1,397, 2,398 | 138, 180, 206 | |

| `bench job`, s | ext4 | Floor | Old | New | Target |
|---|---|---|---|---|---|
| Below the policy | 2.85 | 6.40 | 8.64, 8.49, 13.1 | 7.93, 13.2, 10.9 | 1.8 times ext4 |
| Its build step | | 3.64 | 4.29, 4.41, 5.19 | 3.87, 4.80, 4.73 | |
| Without a policy | | | 14.3, 15.1, 22.2 | 15.2, 23.8, 24.9 | 10.6 |

The targets for `rsync`, `rm` and the job below the policy are below the floor. The job without a policy waits for about 9,000 serial commits.

## What did not help

| Idea | Result |
|---|---|
| Wake the reader thread when the commit's reply arrives | `tar` and `git clone` stayed within the noise in three alternating runs |
| Poll for the next request during the commit | The same |
| Run the server on the caller's core | The floor's SQLite insert fell from 815-983 us to 150-171 with both pinned. With only the server pinned, also under `SCHED_IDLE`, the scheduler moves the caller away |

A snapshot of a slightly changed tree that is no clone still reads every inode. Skipping a subtree needs a durable mark of its last change, which is not built.
