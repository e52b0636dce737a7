# Walks and directory handles grew the mount

**Found by** an independent test by a model. `du` over a million files took a mount with a cache of 64 MiB to 2 GiB, and each handle of a directory with 60,000 names added 12 MiB.

**Cause.** Each inode of the kernel had a record with the whole state of a change of its size, in the slots of a hash table. Each handle kept its own sorted listing.

| Fix, in a debug build | Peak of `du` over a million files of clones |
|---|---|
| Records are boxed, and the state of a change is allocated on demand | 851 MiB |
| A directory's table of names shrinks when they are revoked | 747 MiB |
| Records of unchanged inodes are compacted from 176 to 48 bytes | 600 MiB if the walk takes about 30 s, and 646 to 662 MiB if it takes 17 to 20 s |
| Each shard's table of cached inodes shrinks at an eviction, and the index of an image's directory has no spare capacity | 568 to 612 MiB, in 17 to 24 s |
| The B-trees of a directory's hazards and sources are rebuilt with full nodes when its names are revoked | 546 to 560 MiB, in 21 to 22 s |

The revoked names were first taken for the whole excess, and the bound per inode was raised to 768 bytes. A heap profile then showed 85 MiB in the shards' tables, each of which had kept room for a whole cache.
`scripts/bench-memory.py` now measures 205 MiB at 100,000 imported files and 543 MiB at a million, against 240 and 681 MiB with the earlier bound of 512 bytes.
The manual test `mount_memory_is_bounded_…` has little margin below its 320 MiB: it measured 328 MiB before the last fix, and 316 MiB in a slower run after it.
A name takes about 400 bytes while its timeout runs, so faster lookups need more. Limiting those names would slow each large walk.
`MIMALLOC_PURGE_DELAY=0` saved about 45 MiB more in one run, and was not adopted, because each freed stripe buffer would return to the kernel.
Making the kernel drop inodes would bound the sum, but slow each large warm tree.

A handle keeps one page, and the rest of its listing is in a bounded cache. A page ends between two sort keys, so it can be continued from any later listing, or from a new read.
At first all handles of a directory used its latest listing. POSIX permits that, but a loop that renamed each entry met 44% of them again while another process ran `ls`. Now only equal listings are shared.

**Cost.** A directory of 65,537 to about 131,000 entries is listed unsorted, and now reads its first 65,536 entries twice.

**Tests.** `eviction_frees_the_slots_of_its_inodes`, `records_of_unchanged_inodes_are_compacted_…`, `handles_share_the_longest_listing_…` and `listing_keeps_its_entries_unless_it_is_evicted_…`.
