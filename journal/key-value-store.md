# fjall or RocksDB

**Problem.** The store's format is released with version 1, and a survey had seen fjall stall writes for 600 ms at saturation, against 11 ms for RocksDB. RocksDB needs libclang and about 40 CPU-minutes to build.

**What matters.** Raft applies entries to an in-memory overlay, which is written to the store once per second. A slow write therefore delays no request. A slow *read* does: each create looks up its absent name on the apply thread.

**Method.** `experiments/store-comparison` loads 100 million entries (5.5 GB on disk), then runs three storms of 40 s. Each is open-loop: 30,000 creates/s, which is one node's share of 100,000/s with 5 replicas on 16 nodes, and 5,000 verified lookups/s of random old files. Both engines get the same cache, memtable size and two background threads. The VMs had 6 cores and 24 GiB; on each, the engines ran one after the other.

| Step | Engine | Apply p50 | Apply p99.9 | Storms |
|---|---|---|---|---|
| 64 MiB cache, two absent keys per create | fjall, defaults | overloaded at 680 to 790 creates/s | | 3 |
| | fjall, partitioned filters and indexes | 120 to 540 ms | 0.57 to 1.3 s | 3 |
| | RocksDB, partitioned | overloaded at 12,000/s in 2 storms; 15 s | 18 s | 3 |
| 256 MiB cache, one absent key per create | fjall, partitioned | 73 to 84 us | 235 to 406 ms, median 313 | 9 |
| | RocksDB, partitioned | 0.1 ms to 1.3 s | 54 ms to 2.9 s, median 825 | 9 |

RocksDB loaded at 233,000 to 291,000 entries/s and fjall at 187,000 to 201,000. Lookup p99.9 in the second step had a median of 356 ms with fjall and 167 ms with RocksDB, and a worst case of 2.0 s and 3.9 s. Peak memory was 700 to 880 MiB for both.

**Choice.** fjall. It has the lower p99.9 on the apply path, which delays every request of a shard, and it builds with Cargo alone. RocksDB got better from storm to storm on one VM, so it was probably still compacting after the load, and more background threads could change the result. That was not tried.

**What the experiment changed in the product.**

1. Filters and indexes are partitioned from level 1 on. With fjall's defaults, whole filter blocks do not stay in the cache, and one lookup took 1.4 ms. No test with a small store shows that. This is by far the largest gain: 40 times.
2. The cache has 256 MiB, and a commit no longer looks up its new stripe id; a table in memory refuses a repeated commit. These two were measured only together.
3. Flushed memtables are freed on another thread; see below.

**The remaining stalls.** The first guess was the manifest's `fsync`, which fjall does under the lock that every read takes. But stalls of 160 ms remained on tmpfs with only a million entries. fjall also drops the flushed memtable under that lock. The store now holds the last reference itself.

With that change, and with mimalloc as in the product, three storms at 100 million entries had an apply p99.9 of 291, 182 and 183 ms, against a median of 313 ms before. They ran on another VM, and the two changes were not separated, so the gain is uncertain. Alternating runs with a million entries, on a loaded machine, gave 302, 248 and 158 ms without the change and 209, 113 and 87 ms with it. With glibc's allocator the change made those runs worse, up to 2.1 s. Stalls of 200 to 300 ms remained.

## Reads without the version lock

The earlier guesses were each a part of one cause. Under the lock that every read takes, a compaction finishes and syncs its last table of up to 64 MiB, syncs the manifest, removes obsolete tables and frees memtables. No setting moves that work. So each write now publishes a view that holds fjall's current memtables and tables, reads use only that view, and another thread drops old views. That replaced step 3 and a lock for snapshots. It depends on undocumented methods of fjall and lsm-tree, so both versions are pinned. The alternative was to keep a patched copy of lsm-tree.

Storms of 20 s on one store of 30 million entries and more, on 32 cores, each just after opening it:

| | Apply p99.9, ms | Lookup p99.9, ms |
|---|---|---|
| fjall's reads | 176, 187 | 188, 182 |
| Views | 11, 348 | 34, 65 |
| Views that wait for recovered memtables and for a racing rotation | 20, 23 | 31, 22 |

fjall exposes only its active memtable. A view that has missed an older one answers by a range read, which uses no filter. That probably caused the 348 ms, which did not recur after the last row's change. Single reads still take up to 41 ms; that cause was not traced.

## Memory and the file count

One metadata node with 4 shards, and 3 storage nodes that each hold one fragment of every file. Library clients created files of 16 bytes on a busy machine, before the change above. Memory is anonymous resident MiB.

| Files | 0.2 million | 2 million | 20 million |
|---|---|---|---|
| Metadata store; fragment index, MiB on disk | 85; 33 | 305; 190 | 2,108; 867 |
| Peak while creating: metadata node; storage node | 200; 90 | 289; 218 | 691; 550 |
| After a restart | 68; 36 | 71; 79 | 42; 75 |
| Restart of the cluster without page cache, s | 2.4 | 3.6 | 2.9 |
| Random stats/s in the next 2 s, 64 threads on one mount | 24,300 | 6,750 | 430 |

The peak rises while the block cache fills: its 256 MiB occupy about 400. A further run filled the cache first and grew the cluster from 20 to 35 million files. At about 7,000 creates/s the peaks were 600 to 680 and 470 to 530. At 12,000 to 27,000/s, from 26 million files on, they were 685 to 800 and 570 to 605, with no trend. So memory follows the create rate and not the file count. Each table still pins its top-level index and filter, about 20 KB per 64 MiB by calculation.

At 20 million files a cold lookup makes about 10 disk reads. The rate was 1,600 to 6,300/s in later periods of 3 s, and 11,800 to 13,900/s with the tables in the page cache but not in the block cache.
