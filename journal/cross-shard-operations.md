# Cross-shard operations as replayed workflows

**Problem.** mkdir, link, unlink, rmdir, rename (with three modes), splits and `utimensat` on a split directory each touch from one to all shards. Every one must be exactly-once across failovers, and must cost one log write when it happens to stay in one shard.

**Options.** These were compared on paper; only the last was built.

1. A local fast path plus a two-phase commit state machine per operation. Every rule of rename would exist twice, and each operation needs hand-written states.
2. An async function on the leader that sends exactly-once steps, and that a new leader runs again. Straight-line code, but a local step is a log write of its own, so a local rename would cost three.
3. The same function, run *inside* the state machine. Local steps execute in the current log entry. A remote step suspends the function, and the logged result resumes it by replay.

**Choice.** 3. All workflows together are about 300 lines, and the leader only delivers outboxes. Replay is quadratic in the number of rounds, which is at most about 10 except in a cycle check of a deep tree.

**Cost.** A cross-shard mkdir is three sequential log writes, where a client-driven version could take two. That version needs a way to clean up directories whose client died between the two writes.

**Mistakes found while writing it.**

- Moving a renamed file to the lease of its new directory looked natural. But a commit then waits for revocations of the new lease only, while a cache of the old one can still hold the file. A file now stays under the lease of the directory in which it was created.
- A split must finish its revocations *before* the switch. Otherwise a create on a new partition returns while a cache with the home shard's lease still denies the name.
- Waiting for revocations in mutations is not enough for close-to-open. A third client can see a new directory while a slow cache still denies it, and write and close a file inside. Lookups of such entries now wait too.
- `rename("a/b", "a")` conflicted with its own lock on `b` forever. The kernel rejects that call itself, but the client library has no kernel in front of it.

**Temporary names.** In a split directory, write-then-rename is cross-shard with probability (n-1)/n. Hashing only the part of a name before its first dot would fix that for most tools, but puts all of `file.1`, `file.2`, ... into one partition. Ignoring a fixed list of suffixes has no such skew, and does nothing for random temporary names, which get the reply after two log writes.

## Why 65,000 links to one file take minutes

The kernel locks the file during `link`, so the calls run one at a time. Once the directory has split, most
names are in another shard than the inode, and such a link takes three sequential log writes. In a debug
build on quiet cores a link took 1.45 ms within a shard, and 3.0 ms on average over 2,500 links with a split
at 1,000. On a machine with a load of 140, all 65,000 took 316 s even on tmpfs, with 4.3 to 6.5 ms per link
and no trend after the first 10,000. So the cause is latency, not the disk or a cost that grows with the count.
