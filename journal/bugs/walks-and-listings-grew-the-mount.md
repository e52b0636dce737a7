# Walks and directory handles grew the mount

**Found by** an independent test by a model. `du` over a million files took a mount with a cache of 64 MiB to 2 GiB, and each handle of a directory with 60,000 names added 12 MiB.

**Cause.** Each inode of the kernel had a record with the whole state of a change of its size, in the slots of a hash table. Each handle kept its own sorted listing.

| Fix, in a debug build | Peak of `du` over a million files of clones |
|---|---|
| Records are boxed, and the state of a change is allocated on demand | 851 MiB |
| A directory's table of names shrinks when they are revoked | 747 MiB |
| Records of unchanged inodes are compacted from 176 to 48 bytes | 600 MiB if the walk takes about 30 s, and 646 to 662 MiB if it takes 17 to 20 s |

`scripts/bench-memory.py` then measured 189 MiB at 100,000 imported files, and 538 MiB at a million. A faster walk probably has more revoked names whose timeouts still run, each with a hazard and two sources. A release build was not measured.
Making the kernel drop inodes would bound the sum, but slow each large warm tree.

A handle keeps one page, and the rest of its listing is in a bounded cache. A page ends between two sort keys, so it can be continued from any later listing, or from a new read.
At first all handles of a directory used its latest listing. POSIX permits that, but a loop that renamed each entry met 44% of them again while another process ran `ls`. Now only equal listings are shared.

**Cost.** A directory of 65,537 to about 131,000 entries is listed unsorted, and now reads its first 65,536 entries twice.

**Tests.** `records_of_unchanged_inodes_are_compacted_…`, `handles_share_the_longest_listing_…` and `listing_keeps_its_entries_unless_it_is_evicted_…`.
