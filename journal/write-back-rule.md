# The write-back rule

## Problem

The mount applied other mounts' changes to a kernel inode that local calls also change, and guessed which bytes of a written-back page were stores.
Each better guess lost data in a new way. With release 0.4.0, a black-box checker found saved bytes replaced in 174 of 195 rounds of a `pwrite` beside
a page fault, stores lost in 30 of 39 rounds beside an extending write, and mixed bytes in 459 of 459 rounds. Four timeouts decided results.

## What the kernel does

Read in Debian's Linux 6.12. Its 6.1 has the same locks and replies, and zeroes no gap. The source of 7.3 was not available, so its rows are measured.

| Function | Behavior | Consequence |
|---|---|---|
| `fuse_perform_write` | Reads the size under the inode lock, and zeroes or discards the pages up to its offset before any request | A size that rises meanwhile exposes bytes to that |
| `fuse_file_fallocate`, `fuse_do_setattr` | Zero from the old size after the reply, still under the lock. SETATTR applies its size whatever has overtaken it | The same |
| `fuse_change_attributes` | At a new size, zeroes from there at any later time, without the lock. Ignores a reply that an invalidation has overtaken | Only such replies can be made harmless |
| `fuse_send_writepage` | Ends at the size. On 7.3 a write-back also zeroes the page from there | A store beyond the size leaves no trace |
| `fuse_page_mkwrite` | Sends no request | Only a copy shows a store, and none shows a store of the old value |
| `fuse_notify_store` | Sets the size, and then waits for the last page | A READ of that page must see the size by other means |
| `filemap_read` | Takes its pages, and then reads the size | A dropped page can still be read |
| `fuse_direct_io` on 7.3 | Drops the written pages after the reply, before the size rises | An appender can wait for a READ while its size is pending |
| `vfs_removexattr` | Holds the inode lock until the reply, and checks no permission for `system.` | The mount can hold the lock |

## Options

| Option | Result |
|---|---|
| Protected ranges and a barrier: raise the size, take and release the inode lock, drop the pages | Its write-back rule is built. Its barrier is not: between the raise and the lock, a stale holder can discard a whole dirty page, and no write-back shows that. Every page in that window would have to fail, even if only a reader had loaded it |
| **Raise the size while holding the inode lock** | Chosen. No stale holder exists, so a page never has bytes that the kernel can zero, and nothing has to judge zeros |
| Fail each READ that blocks the lock holder | Not built. Plain readers beside two writers would get `EIO`. Ending the READ at the kernel's size is right for them |
| Retire the kernel inode | Not needed. It breaks long-lived descriptors |
| Fill the padding by a helper's cached write | Not built. It raises `inotify` events, needs write permission, and misses readers of a dropped page |
| Commit merged stores without a condition, as 0.4.0 did | Removed. A commit between the merge and its own could be replaced. A lease now delays the busy writer instead |

## Which bytes are protected

At first a byte was the other mount's if it differed from the page's copy. One that was rewritten with its old value was then unprotected, and two records mixed silently.

| Option | Result |
|---|---|
| Refuse every store to a changed page | Breaks stores of two mounts to different bytes of a page |
| Versions of extents | Too coarse, since small files have one version and a write-back commits whole pages. They are the answer after an overflow |
| Record only commits that revoke a data lease | Not built. The next commit finds the lease revoked, and the merge can follow both |
| The executor keeps the ranges of its last 65,536 changes in memory | Used at first. A failover lost them, and with them disjoint stores that 0.4.0 had kept. A merge cost one more log entry |
| Followers collect them from one key that each entry overwrites | Not built. A restart of all nodes would lose them |
| Replicate them only for files with a data lease | Not built. A page that a cached write has filled gets its lease later, so the executor would need its own list too |
| **A replicated table of the last 32,768 changes** | Chosen. Each change names the previous version, so a gap shows. It costs one row per changed range of an existing file, and nothing for a new file. A merge needs only a query |
| A write-back commits only its stored ranges | Not built. A linker's output would get an extent for each run of nonzero bytes. Write-backs are listed as such, and compared by value |

A reload of the page before its merge needs the ranges too, or its copy would have the dropped stores and the next write-back would save them. A first version
also refused a store to bytes that the mount's own `write` had replaced after the other mount's, so own writes are listed and end the protection.

The ranges also replace most reads of old versions: the base of a page without a copy is the saved page with the page's own bytes in the written ranges, which its hash confirms.

The list is inexact during an upgrade from 0.4.0, for pages that 0.4.0 has loaded, and for pages from before an own commit whose outcome is unknown.

| Option for those | Result |
|---|---|
| Compare values | Used at first. A rewritten byte with its old value was unprotected, and two records mixed |
| Protect all that is listed, or the whole page without a list | Drops the stores of a file's only user, whose own commit can be listed. Without a list, a read would also omit stores that the shard then accepts |
| **Protect that only in a page whose saved bytes differ from its copy** | Chosen. An own commit leaves them equal. A write that has changed no byte of the page can precede all its stores, so the result is a serial order |

### Two mappings

A write-back of another mount is compared by value, so records of two racing mappings can mix. `fuse_page_mkwrite` sends no request, and a write-back has whole
pages. Storing `AAAACCCC` and `BBBBAAAA` over `AAAAAAAA` thus sends the same requests as storing `CCCC` and `BBBB` to the two halves, which must both be kept.

| Option | Result |
|---|---|
| Refuse each page that two mounts have written back | Breaks disjoint stores |
| Refuse each aligned word that two mounts have changed | [Built, and not kept](bugs/racing-stores-tear-a-word.md). Breaks stores to adjacent bytes, which send the same requests: `stores_of_two_clients_to_the_same_pages_are_all_kept` has them. It would trade a race for a loss without one |
| One mount at a time has mappable pages | A prototype was not kept. `mmap` sends no request either, so all `O_RDWR` readers of a file, such as SQLite's, would evict each other's pages |
| **Merge the bytes** | Chosen. ext4 gives `BBBBCCCC` too if those stores interleave, which `racing_records_of_two_mappings_mix_only_as_on_a_local_disk` shows. Unlike there, an aligned word can tear, and stores race until one is saved |

## Leases during a restart

`restart-mount` ends the term at once, since no process can invalidate the kernel's names meanwhile. The shard still waits for that term, but each write-back
counted as unleased, so a disjoint store beside a remote commit failed.

| Option | Result |
|---|---|
| Write back and drop all pages before the restart | Not built. A paused READ keeps its page locked, so the invalidation would wait for the restart |
| **Keep the end of the interrupted term for data leases, and pass those grants to the next process** | Chosen. `CLOCK_BOOTTIME` is the same in both. Once the state can be saved, the old process acknowledges and releases no lease, or the new one would rely on a grant that has ended |

A pause of the machine still ends all leases, because its clocks can miss it.

## Disjoint stores beside size changes

In the kernel model, two mounts each stored to their own bytes of one page and called `fsync`, 320 times in all.

| Between the store and the `fsync` | Failed calls |
|---|---|
| Both append through a second descriptor | 0 |
| A third mount appends | 0 |
| Both extend the file with `ftruncate` | 14 |
| Both truncate it to varying sizes | 13 |

Those failures follow the deadlock of two truncations, in which one mount acknowledges with its pages. The error is then needed. The other mount's extension from 100 to 120 bytes
has returned, so a thread may store to byte 105. This kernel still has the size 100, and zeroes from there when its own truncation returns, which leaves no trace.
Renewing the lease before the acknowledgement would spare the pages before the last one. It was not built, since it needs the first version of each changed range too.

## What failed

- **Answering short READs before the reply to an append that ends beyond the file.** The READ's own commit usually discovers the truncation, after that
  reply. The client now keeps the last 256 KiB of appends of a file with readers, and serves the version that the kernel knows.
- **Waiting for the helper that lowers the size.** It waits for a READ, which needs a second helper after a second truncation. A helper's reply with only a new
  mtime waits for that READ too. Both stalled for `request_timeout`, and so did a second reply that the kernel ignored while the first helper waited.
- **Taking a page for locked after 100 ms.** With the time constants divided by 100, 27 of 1,855 reads showed a cached append at a wrong offset. The
  invalidation's thread must now be asleep too.
- **Counting a padded page only when it is read from the cluster.** A READ that had waited for the size was not counted again, so a truncation dropped
  its dirty page and deadlocked, in 2 of 60 seeds. The same miscount can explain those 27 reads.
- **Lowering the size under the lock of a `ZERO_RANGE`.** The kernel ignores sizes during any call that can extend the file. An independent test found the stall.
- **Assuming that a truncation sets its size before it waits for a page.** On 7.3 an extending one zeroes first. The same test found that stall.
- **Failing the READ of a whole page after a raise without the lock.** A hidden `SEEK_END` drops pages while it holds the lock, so mappings of a log got `SIGBUS`.
  Such a page is now doubtful, and a cached write whose gap can have discarded it fails the next `fsync`.
- **Letting a truncation wait for the end of each notification of a size.** One that had set the size slept on a page, which the truncation or a READ behind it kept locked:
  `EIO` in 4 of 9 runs of a test under load. A notification whose thread sleeps in two samples now counts as applied. That rests on `/proc`; without it the truncation waits and fails.
- **Sending a handler's notifications one after another on its thread.** A cached append stalled for `request_timeout` in 2 of 9 runs under load, and in none of 563 once the others
  went to the pool first. The cause is inferred from the code, since no stack of the stall was captured.
- **Letting only a file's first `O_RDWR` open drop the pages.** The kernel does that after the reply, so a second open could map a page whose copy was older. With one mount on starved cores,
  that failed a store in 5 of 975 rounds of four threads, and in none of 2,715 once such an open dropped the pages too.
- **Zeroing the padding in each write-back of the kernel model.** That lost cached writes in 1 of 24 seeds. Linux 7.3 lost none of 3,990 beside `sync_file_range`.

## Telling a deadlock from a slow thread

The first version took 20 ms without the inode lock, or 50 ms of a truncation's commit, for a deadlock, and failed the page's stores. With four
clusters on three cores, 1 of 24 runs of `growing_file_keeps_every_byte_…` failed for the second reason.

| Wait | Evidence now | Options that were rejected |
|---|---|---|
| A revocation waits for an own commit | Both mounts report it, and the shard sees the reports alternate | A longer timeout stalls each real deadlock. Ordering by the log index still gives up without a deadlock. Answering the truncation early would show other mounts the old size after it has returned |
| A READ of a grown file waits for the inode lock | None is needed: the size rises without the lock, and the holder's request shows afterwards whether it has zeroed anything | A padded page hides every store beyond the size, so each of its write-backs has to fail. A failed READ is repeated only once or twice, and then raises `SIGBUS` |
| The holder has an unapplied reply to a SETATTR | `statx` without a request shows the reply's ctime once it is applied, also for hidden callers | A marker in `st_blksize` would be visible. A READ of the same thread proves nothing, since readahead is queued and can be older |
| The helper does not get the lock | Its state is sampled again each time, and the kernel's queue has been read | The first sample alone stayed true while the woken helper waited for a CPU |

The first barrier for that queue waited for a reader thread that was sending an inline notification, and that for the READ. Five tests stalled.

A READ or a write-back also keeps its page while an own hole is being committed. That wait was not reported, so two mounts that mapped and zeroed one file stalled
for `lease_term`. A `fallocate` also waited 20 s for the page of a READ that waited for its reply, and now skips that page. In runs of 25 s with random stores, copies, holes and
truncations from two mounts, the longest call fell from 5.1 to 20 s to at most 2.8 s. The rest are READs that [fail](#what-remains).

## Timeouts and `/proc`

These are the durations that the adapter and the coherence crate have gained since 0.4.0.

| Constant | On expiry |
|---|---|
| `BLOCKED_LOCK_TIMEOUT` | A READ takes a path that is right without the lock. It is now a `Tunable`, so the simulator varies it |
| `STALL_TIMEOUT` | The call fails. A tenth and a third of it only lead to that path |
| `LOCKED_PAGE_POLL_INTERVAL` | The wait continues. After two expiries, `/proc` can make a range doubtful, which ends in an error |
| `DEADLOCK_POLL_INTERVAL`, `HELPER_POLL_INTERVAL`, `MIN_POLL_INTERVAL`, `MAX_POLL_INTERVAL`, `MAX_BLOCKING_DURATION` | The wait continues |
| `ADOPTION_TIMEOUT`, `FIRST_HELPER_TIMEOUT` | Calls start before a preparation has ended that each of them repeats |
| `MAX_REPETITION_DURATION`, `MAX_IDLE_PARKING_DURATION` | A thread ends or wakes |
| `RECEIVE_TIMEOUT` | The command fails |
| `MAX_TIMEOUT` in `wire.rs` | None: it limits an encoded value |

**A notification of a size that a write's reply sets too** counted as applied once its thread slept. Only its end counts now. A truncation waits for that
*before* its commit, when READs behind it can still be answered. Waiting after the commit had deadlocked with those. A page whose write-back the truncation
suspends can still block the notification. The truncation then fails after `request_timeout`, without an effect.

**The last page of a cached write** counted as locked by the writer after 100 ms, even if `/proc` showed nothing or the kernel's queue had not been read. The write now
waits for both, and otherwise fails. A READ of that page that was still in flight could also clear the doubtful range with its old bytes, and now loads again.

That still rests on `/proc`. The writer keeps the page locked if and only if it is not loaded, and a third thread that is preempted with its lock looks the same.

| Proof that the page is not loaded | Why not |
|---|---|
| `FUSE_NOTIFY_RETRIEVE` | Not built. It omits a page that is not loaded only since a patch of May 2026, which Linux 6.12.124 has. A page whose READ is answered also counts as not loaded until its preempted thread runs, and then has the old bytes |
| `mincore` in a helper | Its `munmap` runs `fuse_vma_close`, which waits for write-backs while it holds the mount's own `mmap_lock` |
| None: fail the write | Each append through `O_RDWR` to a page that is not cached would fail |

## Reads beside appends and remote truncations

An appender that has its reply waits for the page of a READ, and then raises the size beyond the truncated file. That READ needs the file as the kernel knows it.
The log of appends for that existed only while the kernel's size had equalled the file's, so reads failed after `STALL_TIMEOUT`.

| Step, in a debug build at a load average near 100 | Failed reads beside a write-only appender |
|---|---|
| Before, in a release build | 1 of 78, and 3 more took over 1 s |
| Each resize starts a log, and there is one per possible size | 10 of 202. The logs' versions lacked their extents |
| A `read` fetches those first, and a long log drops its start instead of ending | 1 of 380. A GETATTR came between an append's acceptance and its reply, when both sizes were equal by chance |
| That GETATTR is ordered with the append | 0 of 1,045, and 0 of 1,920 beside `O_RDWR` descriptors. None took over 1 s |

A GETATTR discards the logs of older versions than it has revalidated, so no read gets a version from before its start.

## What remains

| Case | Why |
|---|---|
| A direct read into a mapping loses its bytes if the mapped file's pages are dropped | `invalidate_inode_pages2` ignores pinned pages, and `fuse_do_setattr` calls it at each new size. Nothing else lowers the size before a truncation returns, because `FUSE_I_SIZE_UNSTABLE` disables GETATTR and short READs. Nor can the mount refuse: a READ does not name its buffer, and can be another file system's. [A reply with the previous size](bugs/stat-discards-direct-read.md) failed |
| `RWF_APPEND` of a hidden caller is a write at the kernel's size | `fuse_write_flags` sends only the descriptor's flags, and no total length. The request equals that of a `pwrite`, so only refusing those would refuse it |
| A preempted `read` of a hidden caller can return padding | Nothing shows when it leaves `filemap_read`. Only direct I/O for all hidden callers would prevent it. `fuse_notify_store` cannot fill the padding first, since it sets the size before it copies. Eviction with `POSIX_FADV_DONTNEED` would show that no reader holds the page, but skips a mapped one for good |
| A hidden `read` can be short if a starved `chmod` or `truncate` applies its size just then, and the kernel has taken other attributes since that reply | Its ctime then shows nothing, and its GETATTR equals that of `SEEK_END`, which holds the lock and must be answered. Stores to the new bytes fail |
| A READ fails after 1.5 s if another mount has shortened the file, a local `ZERO_RANGE`, copy or extending write waits for its page, and the earlier version is gone | The kernel takes no smaller size during that call, so a short page would show its padding. Nothing saved is lost |
| A running `read`, `sendfile` or a mapping can see the old bytes of a cached write's last page | [A sleeping invalidation](#timeouts-and-proc) is no proof. Later reads drop the page, and stores to it fail |
| A hidden thread's reply from before the file's first open could zero a page later | Its thread would have to lose its CPU within `fuse_change_attributes`, and [only `/proc` shows that](bugs/starved-stat-zeroed-a-page.md) |

SQLite's readers of a write-ahead log store to the `-shm` mapping and rely on seeing each other's stores, so the rule does not let two mounts share it.
