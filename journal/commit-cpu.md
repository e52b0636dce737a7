# Metadata CPU time per create

## Problem

A create cost 620 us on five replicas [at scale](scale.md). The goal was a quarter of the first release's time, and it is missed.

## Measured

Release builds alternated three times on an idle 32-core VM, with 5 metadata nodes and 8 storage nodes on one disk. 32 library clients
ran 512 workers. The CPU time is that of all metadata processes.

| | First release | Now | Now, in another session | There with `inline_limit = 1KiB` |
|---|---|---|---|---|
| 512 bytes, us per create | 437, 414, 387 | 333, 363, 325 | | |
| 512 bytes, thousand creates per s | 34.3, 34.8, 40.1 | 35.2, 29.2, 36.8 | | |
| 16 KiB, us per create | 689, 575, 495 | 817, 837, 770 | 757, 698, 765 | 500, 379, 370 |
| 16 KiB, thousand creates per s | 12.7, 16.3, 18.3 | 10.8, 10.7, 9.8 | 11.8, 11.8, 12.2 | 12.9, 17.6, 18.3 |
| 4 mounts with 64 threads, 16 KiB: creates per s | 3,764, 3,879, 4,155 | 2,593, 2,621, 3,219 | 2,798, 2,888, 3,000 | 3,395, 3,395, 3,434 |
| Write-then-rename | 2,067, 2,195, 2,338 | 1,663, 1,628, 1,970 | 1,665, 1,626, 1,761 | 1,752, 1,878, 1,894 |
| Unlink | 5,510, 5,765, 6,249 | 4,918, 4,982, 5,899 | 5,054, 5,203, 5,387 | 4,925, 5,307, 5,314 |

So [staging](small-file-packs.md) doubles the metadata CPU time of a storm on loopback, and costs 15% of the median rate of creates on mounts and 33% in the library. A mount
also sends 9 FUSE requests per create instead of 7, since a hot directory's attributes get [no timeout](times.md).

## Roofline

With 512 bytes the kernel takes 110 to 130 us, for three client requests, the Raft messages, five logs and their wake-ups. That alone
exceeds the goal of about 105 us. Execution is 12% of the total, applying 18% and the log 12%. No function of ours exceeds 6%.
A quarter needs fewer requests per create, not cheaper ones.

## Changes

These ran as development builds under a load of 60, so shares of the profile are more reliable than times.

| Change | Gain |
|---|---|
| Overlay keys hold their first 23 bytes in place, and followers apply in batches | 338 and 347 us of user time before, 308 and 326 after. Not timed apart. Key comparisons while applying fell from 6.4% to 4.1% |
| Overlays of 4 MiB wait up to 3 s longer for their checkpoint | With 16 KiB, checkpoints, flushes and compactions fell from 34% to 13%, and 1,247 us to 982. One run, together with the next row |
| `postcard::to_io` instead of `to_extend` | The byte loop was 4% of a development build. Not measured in a release build |

Not built: a compact retry result, since it is deleted before a checkpoint and its bytes are only copied; decoded hot records, since
decoding is under 1%; and renewal by mutations, which matters only with thousands of mounts.

We expected write sets to remove most of the time, because a create no longer executes ten times. But followers still insert each key
into an overlay that is not in the CPU's cache, and half of the time was never execution.

## Second attempt

The same workload with 512 bytes, three alternating runs on an idle VM, in us per create.

| Change | Without | With | Kept |
|---|---|---|---|
| Huge pages on metadata nodes | 336, 330, 335 | 320, 299, 297 | Yes. The median RSS rose from 304 to 351 MiB |
| mimalloc purges after 10 s | 336, 330, 335 | 314, 319, 306 | No. It doubles the RSS |
| The executor waits 1 ms between batches while 32 entries are in flight | 334, 352, 339 | 336, 330, 335 | No. Saturation already forms batches |
| Write sets are applied without a copy | | | Yes. 2.3% of the profile; not timed |
| At most 16 Raft requests in flight per node, beyond 2 per peer | | | Yes. On links of 2 ms there was one request per mutation; not timed |

Together with usage accounting and the other features that followed, a create takes 393, 366 and 368 us at 27,000 to 31,000 per second. The first
release took 419, 427 and 435 us at 34,000 to 38,000 in the same session.

## The start of a storm

500 clients in one process start 20,000 creates per second, open loop. The longest create takes 1.2 s with and without each change below,
so its cause is not found. The generator's own CPU time is one candidate.

| Change | Result |
|---|---|
| The leader holds a `Conflict` until the split has ended | One log entry per waiting create instead of one per retry. No measurable gain in time |
| The `Attributes` lease is granted right after a split | Until then each create reads the directory from its home shard. Not timed apart |
| Different shards for different directories | Not built. Four directories of a quarter of the shards each need as many sessions as before |
