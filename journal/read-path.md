# Builds, small reads and listings

Unless stated otherwise, figures are three alternating runs on 16 cores of an idle VM, which hold the whole
cluster (3 metadata nodes, 8 storage nodes, 4 mounts) and the load. Exclusive leases were off. FUSE requests were
counted with `perf record -e fuse:fuse_request_send` on a loaded machine. The rates of `stat`, lookups and reads
come from a separate black-box C benchmark, which is not in this repository.

## Roofline

A FUSE request that the caller waits for costs two wake-ups, about 80 us. So does the transport of a round trip.

| Path | Awaited FUSE requests | Round trips | Limit, 1 thread | Measured, 1 thread | 64 threads |
|---|---|---|---|---|---|
| Warm `stat` | 0 | 0 | 353k/s (in-memory FUSE) | 311k to 426k | 5.5M to 5.7M |
| Warm failed lookup | 0 | 0 | 635k/s (the same) | 374k to 520k | 6.9M to 7.7M |
| Warm open, read, close | 1 | 0 | 12k/s | 11.5k to 13.4k | 100k to 122k |
| Cold 16 KiB read, leased | 3: LOOKUP, OPEN, READ | 1 | 3k/s | 1.4k to 1.5k | 24k to 27k |
| The same without a lease | 4: also GETATTR | 4 | 1.5k/s | | 15k to 17k |
| Repeated listing with `stat` | 1 per 200 entries | 0 | The warm `stat` | 126k to 153k | 2.1M to 2.4M |

A warm open takes 46 to 78 us of the cluster's CPU time with 64 threads and 43 to 50 us with one, which bounds
the cost of contention for the client's locks.

## Urgent leases: adopted

The largest gap was a directory that was read right after a create storm. The shard refused its lease for up to
1.6 s and the client backed off for up to 8 s, so even "warm" calls went to the shard for seconds.

A shorter refusal for everyone would let writers take leases in each short pause of a storm, and each then costs a
revocation. Instead a client that has made 64 unleased reads of a partition, with no change of its own, asks at
once, and the shard grants that request after 100 ms without changes. Writers rarely get that far.

| 64 threads, phases in this order after a storm | Before | Urgent leases |
|---|---|---|
| Cold read per s | 15.2k, 16.8k, 17.5k | 23.9k, 23.6k, 27.2k |
| Warm read | 24k, 25k, 27k | 100k, 107k, 122k |
| `stat` | 42k, 40k, 46k | 5.5M, 5.7M, 5.7M |
| Failed lookup | 81k, 80k, 92k | 6.9M, 7.6M, 7.7M |

The left column also lacks the READDIRPLUS change below, but these phases list nothing.

Counting each listed entry as a read raised a first listing with `stat`, right after a storm, from 16.7k, 14.4k and
15.2k entries per second to 18.9k, 19.1k and 22.3k (32 cores, 6 storage nodes). Its first 100 ms are still unleased.

## Fewer requests in a build: adopted, but the build is no faster

| Change | By itself (loaded machine) | Before | After |
|---|---|---|---|
| Always READDIRPLUS | `find -size` over 1,000 files: FUSE requests | 195, 194, 196 | 11, 12, 13 |
| | ms | 57, 60, 45 | 31, 36, 30 |
| One request for nearby pieces | Reading 38 object files: storage requests | 376 in each run | 50 |
| | ms | 90, 83, 77 | 84, 76, 86 |
| Cache of written stripes | Storage requests to read back a small file (simulated; not timed) | 1 | 0 |

`make -j16` of git, with sources that another mount wrote:

| Seconds | Local disk | Without the three | With them |
|---|---|---|---|
| Build | 10.2, 9.9, 9.5 | 13.1, 12.9, 12.6 | 12.8, 13.2, 12.8 |
| First no-op build | 0.39, 0.40, 0.40 | 0.66, 0.72, 0.59 | 0.56, 0.58, 0.60 |
| Second no-op build | 0.41, 0.43, 0.41 | 0.57, 0.58, 0.61 | 0.55, 0.56, 0.59 |

The no-op build takes 1.5 times as long as on the local disk. The build takes 1.29 times as long, against a goal
of 1.2. The guess that reading outputs back was on its critical path was wrong on loopback, where a file's pieces are
fetched in parallel from memory. The changes stay because they take load from the storage nodes.

What remains, for about 500 compilations:

| Cost | Amount |
|---|---|
| CPU time of the cluster, on the compilers' cores | 10.5 s, or 0.65 s of the 2.9 s difference |
| Durable mutations, each about 1.5 ms | 2,500. A create also holds its directory's kernel lock |
| OPEN, mostly of headers | 21,000 |
| WRITE, mostly from `as` and `ld`, which seek between short writes | 21,000 |
| LOOKUP, since names in a changing directory time out after 200 ms | 17,000 |

How the other 2.2 s divide among these was not measured. In one run on a loaded machine, the part after the archive
`libgit.a` was written, where little runs in parallel, took 4.5 s against 1.7 s, so start there.

## Rejected

- **Direct I/O for files created with `O_RDWR | O_TRUNC`.** It removed 3,500 GETXATTR and 2,600 GETATTR from the
  build, but no WRITE. The tools read their output back in short pieces, so READ rose from 4,000 to 17,500.
- **No OPEN at all** (`FUSE_NO_OPEN_SUPPORT`), not built. Without a reply there is no `NOFLUSH`, so each close would
  wait for a FLUSH instead, and the open is where close-to-open is enforced.
- **Answering the GETATTR after an unleased LOOKUP from that reply**, not built. It would halve an unleased `stat`,
  but the mount cannot tell whether both requests belong to one system call, so the answer can be stale.

## Leases for the first listing: adopted

A listing of 5,000 entries has to end within 80 ms to reach 62,000 per second, but its lease was refused for 100 ms after the
last change, and a mount that had just written the directory gave its names no timeout for another 100 ms. Now a listing's
request is urgent at once, the shard grants it after 10 ms without a change unless it revoked that lease in the last
500 ms, and the next partition's lease is requested ahead. Reads are urgent after 32 instead of 64, and a partition of a split
directory is prefetched after one miss per 16 entries instead of 64 misses. These were measured only together.

| 32 cores, alternating runs after a storm of 1 s, per s | Before | After |
|---|---|---|
| First listing with `stat`, split directories | 12.0k, 12.5k, 9.7k | 72.6k, 57.7k, 76.1k |
| Cold reads | 25.1k, 20.0k, 19.6k | 31.6k, 24.6k, 23.7k |

With the later split ([directory-lock.md](directory-lock.md)) and storms of 1.5 s, the listing rose from 26k, 22k and 22k to
134k, 150k and 145k, and cold reads from 23.6k, 19.3k and 22.3k to 23.7k, 30.6k and 39.5k. One thread gained nothing:
1,179, 1,274 and 1,351 against 944, 1,263 and 1,254, on about 230 files.

## Where a build's time goes

One `make -j16` of git took 14.3 s against 11.4 s on the local disk, with `perf` recording FUSE requests and processes.

| Phase, s | Local | Mount | Cause |
|---|---|---|---|
| Until the first compiler | 0.06 | 0.34 | `find` lists the cold tree, and sessions open |
| Compilation | 9.16 | 10.38 | 55,000 awaited requests and 1,000 commits, on 16 jobs |
| `ar` of `libgit.a` | 0.12 | 0.56 | 1,814 WRITE, 749 OPEN, 702 READ. The page cache splits each unaligned write |
| Link of `git` | 0.17 | 0.64 | 2,974 WRITE of mostly under 1 KiB |
| 137 hard links | under 0.1 | 0.40 | One log write each under the directory lock, and a held GETATTR |
| `make` in `templates` | 0.22 | 0.43 | Sequential `mkdir`, `cp` and `chmod` |
| Last archive and links | 0.27 | 0.57 | As above |

A request cost its caller about twice the 50 to 70 us that the trace shows, because the trace ends before the wake-up.

| Change | Its own effect |
|---|---|
| A directory keeps its attribute timeout during deferred creates | GETATTR of the compilers: 13,576 to 1,710 |
| Names get the age of the directory as their timeout, and up to 1 s in one that this mount changes | LOOKUP of the compilers: 6,465 to 3,365; of `make`: 2,988 to 2,257; of `ar`: 220 to under 55 |
| A link within one lease holds no path walks | The 137 links: 0.53 to 0.30 s |

Together they took a build from 114,400 to 93,400 requests. In alternating runs, the first of them traced, it took 16.0, 13.0
and 13.9 s without them and 15.0, 12.6 and 13.1 s with them. The local disk took 11.4 and 11.8 s after the last two.

Not built: prefetching the listings of subdirectories would save about 30 ms, since most of `find`'s time is in 18 large or
first listings. The writes of `ld` and `ar` need `WRITEBACK_CACHE`, under which the kernel ignores other mounts' sizes.
