# The key-value store

**Problem.** Version 1 chose fjall for its latency ([below](#the-first-decision-on-speed)). Faults on real files then showed that it
cannot be trusted. One flipped bit in a manifest made a leader answer "absent", which cost 80 of 240 files. A damaged sealed journal lost batches
from the middle without an error. A torn page in the last batch was reported as damage. `ENOSPC` poisoned it, and deleted space stayed in use.

**Options.**

1. fjall with guards around it. The manifest can be verified from outside. The journal, the poisoning and the choice of compactions are
   private, so this would have been a fork.
2. RocksDB 11.8 with partitioned filters, a clock cache, 6 background jobs, compaction on deletions and WALs tracked in the manifest.
3. `lsm-tree`, the engine inside fjall, with our segment log as its journal and our own two background threads.

**Method.** `experiments/store-comparison ENGINE SCENARIO DIRECTORY`, on tmpfs. The 32-core machine had a load of 55 to 140 from other work throughout,
so rates are low and noisy; only differences of several times mean anything. "fjall" has the options of version 1, but its own reads instead of our views.

| | fjall | RocksDB | `lsm-tree` and our journal |
|---|---|---|---|
| Manifest and its pointer: 90 flipped bits, 9 truncations and a deletion each | 5 of 200 open with data missing | 7 of 200 open with a gap: later batches without earlier ones | All 200 refused |
| Tables, the same faults | All refused | All refused | All refused |
| Active journal: earlier state, error, no effect | 31, 65, 4 | 10, 90, 0 | 29, 71, 0 |
| Writes after a full disk has space again | Never: `Poisoned` | After 1.1 s | After 0.6 s |
| MiB before, and 20 s after deleting all values of 60 kB | 590, 590 | 836, 455 | 593, 0 |
| The same with values of 200 bytes, in the same store | 1,014, 854 | 838, 121 | 577, 0 |
| Four streams of 1 GiB in batches of 32 MiB, MB/s, three runs (the first on the disk) | 347, 487, 109 | 482, 334, 153 | 35, 26, 35 |
| Longest other batch in those runs, s | 8.5, 5.8, 24.8 | 0.06, 0.09, 0.34 | 2.3, 2.6, 2.5 |
| Load of 30 million entries, thousands per second: one after the other; all at once | 370; 212 | 525; 296 | 462; 234 |
| Storm of 30,000 creates/s: apply p99.9 in ms, in the same two runs | 627, 428, 1,207; 1,042, 801, 636 | 3,025, 107, 2,109; 1,153, 3,729, 6,922 | 390, 493, 1,342; 1,326, 865, 391 |
| Build | Cargo | 32 CPU-minutes of C++, and libclang | Cargo |

An earlier state from the active journal is what a crash leaves too, and the Raft log or the fragment log replays the rest. The storms cannot tell the engines apart on
this machine. In one, right after the load, our checkpoints waited up to 17 s for a compaction.

**Choice.** Option 3.

- RocksDB is much better at ingestion, and it would have replaced the most code of ours. But `librocksdb-sys`, `rust-librocksdb-sys` and `ckb-librocksdb-sys` all run bindgen at build
  time, so a plain `cargo build` fails without libclang, and it takes a quarter of an hour on 2 cores. The conversion would have needed the old engine anyway.
- We expected RocksDB to leave nothing to guard. It left two things: a manifest that it accepts although records are missing, and deleted space that its compaction on deletions did not return.
- Option 3 reuses the log that the simulator and the fuzzer already test, and the views became simpler, because the store now knows its memtables. The price is about 1,000 more lines,
  and `lsm-tree` stays pinned for its undocumented methods.

**What `lsm-tree` needed.**

| Finding | Answer |
|---|---|
| It writes the manifest's checksum and never reads it. Without `current` it creates an empty tree | Verify both before opening |
| A failed flush or compaction leaves its tables on the full disk | Remove the files that no view uses, after checking which manifest is current |
| A strategy cannot be implemented outside the crate, because its argument types are private. `major_compact` needs free space for all live data and blocks level 0 | `Leveled` with a threshold of 0 takes every table down, in bounded steps |
| It compacts a table only into tables that span its whole key range | A least and a greatest key stay in the last level |
| It merges a table with at most 50 of the next level. Above 3.2 GB one table of tombstones spans more, so their space never returned | Move the upper levels to level 1, and merge level 0 into it with a small table size. Only that merge has no limit |
| Tombstone counts say nothing about bytes: 3,000 tombstones can hide 180 MB | Sample blocks by offset, and look their keys up |
| `drop_range` keeps the dropped tables until the next flush | Release the old version explicitly |

**What the damage test on real processes found** ([long-test-runs.md](long-test-runs.md#damaged-files)). A block with `EIO` in a metadata node's identity file ended the node at every
start. While writes failed, a metadata node took a new identity at every start, and the stores of those were never removed. Once the test itself was wrong: it damaged a
second node before the first had noticed a failed flush, and the cluster rightly refused to go on.

**Open.**

- A sender has four permits for snapshots, and one slow receiver can hold all of them.
- At 230 GB, filters and indexes take about 6 GB by calculation, so with 8 GB of memory a lookup may need more reads than below. The limit of 256 open tables is then exceeded too.
- Scans still cause read-ahead, and one request for 1,024 inodes puts all its reads into the disk's queue.

## The first decision, on speed

These measurements are of version 1, with fjall. Its views, point reads and table options are still in use.

**Problem.** The store's format is released with version 1, and a survey had seen fjall stall writes for 600 ms at saturation, against 11 ms for RocksDB. RocksDB needs libclang and about 40 CPU-minutes to build.

**What matters.** Raft applies entries to an in-memory overlay, which is written to the store once per second. A slow write therefore delays no request. A slow *read* does: each create looks up its absent name on the apply thread.

**Method.** `experiments/store-comparison` then loaded 100 million entries (5.5 GB on disk), and ran three storms of 40 s. Each is open-loop: 30,000 creates/s, which is one node's share of 100,000/s with 5 replicas on 16 nodes, and 5,000 verified lookups/s of random old files. Both engines get the same cache, memtable size and two background threads. The VMs had 6 cores and 24 GiB; on each, the engines ran one after the other.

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

### Reads without the version lock

The earlier guesses were each a part of one cause. Under the lock that every read takes, a compaction finishes and syncs its last table of up to 64 MiB, syncs the manifest, removes obsolete tables and frees memtables. No setting moves that work. So each write now publishes a view that holds fjall's current memtables and tables, reads use only that view, and another thread drops old views. That replaced step 3 and a lock for snapshots. It depends on undocumented methods of fjall and lsm-tree, so both versions are pinned. The alternative was to keep a patched copy of lsm-tree.

Storms of 20 s on one store of 30 million entries and more, on 32 cores, each just after opening it:

| | Apply p99.9, ms | Lookup p99.9, ms |
|---|---|---|
| fjall's reads | 176, 187 | 188, 182 |
| Views | 11, 348 | 34, 65 |
| Views that wait for recovered memtables and for a racing rotation | 20, 23 | 31, 22 |

fjall exposes only its active memtable. A view that has missed an older one answers by a range read, which uses no filter. That probably caused the 348 ms, which did not recur after the last row's change. Single reads still take up to 41 ms; that cause was not traced.

### Memory and the file count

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

### Metadata larger than memory

**Method.** `bench namespace` loaded 40 million files (7.1 GiB) into one node with 10 shards, at 56,000 files/s. The node ran on 8 cores in a
memory cgroup of 1 GiB, after its files had been evicted with `POSIX_FADV_DONTNEED`. A blkio cgroup counted its reads, and in some runs limited
them to 5,000/s. `fio` gave 60,000 random reads of 8 KiB per second, and 0.1 ms for one. The device has 8 MiB of read-ahead. The VM's speed varied up
to threefold between runs, and the rows with two values ran beside other load.

**Roofline.** A `stat` needs two reads, the entry and the inode, so 30,000/s. The first measurement gave 200/s and 5 MB per `stat`.

| Change | Random `stat`/s with 1 GiB | Notes |
|---|---|---|
| None | 222, 202 | 1,550 with everything in the page cache |
| Server changes 2 to 4 alone, first version | 3,380, 3,600 | 60 to 76 kB per `stat` |
| Client change 1 alone | 7,010, 6,820, 6,320 | Failed lookups 18,400 to 19,200/s at 13 to 15 kB; listings 186 to 253/s at 5 MB |
| All | 11,130, 10,990, 10,520 | Failed lookups 19,300 to 24,700/s at 1 to 4 kB; listings 534 to 601/s at 0.5 MB |

1. **The client's prefetch was the worst gap**, and none of the suspects. The first miss in a directory fetched its listing with all inodes. Concurrent
   writers scatter those over as many blocks as there are files. A directory that was unchanged for a minute now needs three misses.
2. **A listing omits scattered inodes that are on the disk.** A client that does list the directory fetches them in one request, whose reads overlap.
3. **Read-ahead.** A read next to cached pages makes the kernel read ahead. With change 1 alone, single runs soon after a restart read 0.3 and 1.6 MB per
   `stat`, at 2,100/s and, on the limited disk, 190/s. That probably explains the 430/s above; its setup was not repeated. Point reads now request their exact pages
   with `POSIX_FADV_WILLNEED`. `POSIX_FADV_RANDOM` would also slow snapshots, which share the descriptors.
4. **Cold reads blocked async workers, under the shard's lock.** fjall has no read that does not wait, so `table_reader.rs` walks its tables with `RWF_NOWAIT`.
   A reader records its misses, releases the lock, loads them in the pool and starts again. Changes 2 to 4 were not measured separately.

Filters and indexes were not a problem at this size: a failed lookup makes 0.1 to 0.2 reads.

**What failed.** Change 4 at first made things worse. The test was 1,000 creates/s in new directories, while cold `stat`s saturated the limited disk. One run each:

| | Create p50 | p99 |
|---|---|---|
| Blocking reads, so at most one per worker | 19 ms | 72 ms |
| Reads outside the lock, unbounded | 602 ms | 1.4 s |
| At most 32 cold requests, and the leader loads a command's records before it proposes it | 45 ms | 192 ms |
| Log appends padded to their page | 2.1 ms | 124 ms |

The guess was that the applier waited in the disk's queue. Kernel stacks then showed the log thread in `ext4_block_write_begin` for 80% of the time: it read each evicted
page of a recycled segment before it overwrote the page's start. Pinning the top-level indexes and using one pool job per request, instead of one per key, gave no measurable gain.

**Cost in memory.** Eight alternating runs of up to 1 s on a million files had these medians, before and after: creates 44,500 and 42,900/s, creates in old directories
18,600 and 16,700/s, unlinks 22,100 and 19,200/s. Single runs differed up to fourfold. A further six runs of unlinks had medians of 31,800 and 30,000/s, and their profiles
differed by 3% of CPU time, with no prefetching in them. So a loss of up to 13% is possible, and its cause is unknown. Cold `stat`s cost 0.63 ms of CPU each, against 0.4 to 0.8 ms before.

**Snapshots never ended.** Two nodes joined, and one received four shards of 0.7 GiB at once. fjall halts writes at 30 runs in level 0, until a compaction ends. A chunk timed out
after 10 s, each transfer started again, and the deletion of its keys added writes: 79 failures in 7 minutes. A chunk now waits for a receiver that answers heartbeats.
The remaining 11 transfers then ended in 8 minutes without a failure. One halt lasted 2 minutes, and that receiver wrote over 36 GB, including the deletion of the failed transfers.

**The halt also stops the checkpoints of the node's other shards,** and after a failure the receivers are nodes that lead shards. So snapshots and the deletion of
key spaces now wait, for at most 2 s per batch, while level 0 has more than 8 runs. We wrote four sorted streams into one store for 200 s, beside a batch of
4,000 random keys every 100 ms. Both versions ran once, at the same time:

| | Streams | In the last 40 s | Other batches | Longest other batch |
|---|---|---|---|---|
| Without the wait | 4,406 MiB | 20 MiB/s | 663 | 23 s |
| With it | 2,709 MiB | 7 MiB/s | 1,611 | 0.46 s |

## A store per large snapshot

Level 0 spans all keys, so every few batches of a snapshot rewrote all of level 1. No table moved down unchanged, because a neighbor spans the gap of the new key range.

| Option | Result |
|---|---|
| Divide that neighbor and move each table to the last level | Impossible without a patched `lsm-tree`, whose strategies cannot be implemented outside it |
| Larger batches and more compaction threads | Not built. Each level would still rewrite each byte |
| **An empty store for the snapshot**, whose first and last key are in separate tables | Its tables only move. It costs two threads, a memtable and a sync per checkpoint |

A node replaced a killed one of three, on one idle VM, and received 700 MB in 7 snapshots. With separate stores that took 6.3 and 6.1 s and it wrote 709 MB.
With the shared store it took 9.9 s and wrote 1,782 MB (one run). Reading the next chunk during a send is in both figures. Larger stores were not measured.
