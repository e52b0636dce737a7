# Exclusive directory leases

**Problem.** A new file cost three sequential durable writes: the create, the stripe and the commit. A
file of up to `inline_limit` bytes cost two. A program that creates files one after another, such as
`tar`, waits for all of them. The kernel also holds the directory lock during a create, so the threads of
one mount could create only one file per log write in each directory.

**Options.**

| Option | Log entries per file | Verdict |
|---|---|---|
| Wait for the create | 2 | Kept for shared directories, and as `exclusive_leases = false` |
| Answer at once and send the create in the background | 2 | Not built. `O_EXCL` needs the same lease and recall, the shard's load stays, and an inline file has no upload to overlap with. |
| Answer at once and send the create with the first commit | 1 | Built; see [the design](../docs/design/write-leases.md) |
| Also defer the commit past `close` | under 1 | Breaks promise 1 |

**Measurements.** Simulated, one thread, with a round trip and a sync of 0.5 ms each
(`cargo test -p stripefold-sim --test namespace saves_one_log_write -- --nocapture`):

| Time per file | Off | On |
|---|---|---|
| 100 bytes | 3.02 ms | 1.53 ms |
| 16 KiB | 4.12 ms | 2.62 ms |

On real mounts, with 8 storage and 3 metadata nodes on 12 cores and their data in tmpfs. Both settings
ran alternately, with an idle timeout of 500 ms. Builds kept the VM at a load average of 50 to 130, so
the figures are good for choosing, not for quoting. Each cell lists all its runs.

| Work | Off | On |
|---|---|---|
| Untar of git's source, mutations sent | 9,536 | 5,570 |
| Untar, seconds | 22.9, 22.0, 19.3, 19.9 | 20.7, 19.4, 16.8, 16.1 |
| 16 KiB creates per second, 1 thread | 130, 167 | 197, 239 |
| 64 threads of one mount, 4 directories | 1,504, 1,656 | 3,065, 3,494 |
| 64 threads of 4 mounts, 4 shared directories | 1,896, 2,211 | 2,102, 2,096 |
| Write-then-rename, 1 thread | 99, 186 | 150, 166 |
| `mkdir` and one file, ms | 9.8, 11.2 | 9.4, 9.6 |
| Right after 4 creates: failed lookup by another mount, median ms | 2.7, 3.4 | 5.3, 5.4 |
| The same, create and close by another mount | 8.0, 8.2 | 10.4, 11.0 |
| The same, after unlinking them: `rmdir` by the holder | 7.9, 5.0 | 10.2, 9.4 |

A recall costs two log writes and the holder's creates, 2 to 3 ms here, and the directory then gets no
exclusive lease for 4 s. Shared directories neither gain nor lose. Write-then-rename saves one of four
durable writes, which the noise hides.

**Decision.** On by default, and later extended to [the operation log](operation-log.md). The price is in [the semantics](../docs/semantics.md#write-back): a mount that
fails within 100 ms of a create without `O_EXCL` can lose it, and a dead holder can delay reads as well as changes.

**Wrong guesses.**

- Creates with `O_EXCL` were deferred too at first, and the table above was measured that way. But a mount
  that is cut off loses its deferred creates, so two opens of one lock file could both succeed. They are
  now sent at once. `tar` uses `O_EXCL`, so it has lost its gain; compilers and shell redirections keep theirs.
  `--defer-exclusive-creates` is the first design: on an idle VM, untar took 7.7, 9.0 and 8.4 s instead of 12.5, 11.7 and 11.7.
- The lease was first requested after one create. A directory that gets one file, or a file per second,
  then pays for a grant and a release and gains nothing. It now takes two creates in quick succession.
- The idle timeout was first 500 ms. Other clients get no lease meanwhile and back off after the refusal,
  so a tree that was read 300 ms after it was written stayed uncached, and two tests failed. It is 200 ms.
- A complete listing seemed necessary. It is not, since the kernel looks a name up before it creates it.
  So the lease also works in large and split directories, although that lookup then costs a round trip.
- Sending a recalled create together with its data would let slow storage nodes block other clients'
  lookups. It is sent alone.
