# Performance of the first release

These figures predate the operation log and clones. [docs/performance.md](../docs/performance.md) has the current ones.

On one machine, Stripefold builds git in 12.3 s, against 10.1 s on the local disk and 58 s on the fastest of
three other shared file systems. It reads and lists small files 2 to 6 times as fast as the fastest of them, and creates
durable files 4.3 times as fast as CephFS. MooseFS, which does not sync, is faster at write-then-rename and unlink.
**The [design goals](#design-goals) for small-file changes and for most streams are missed, and that for the build in one of three runs.**
[scale.md](../docs/scale.md) has results on separate machines.

## Results

Medians of three runs, with Stripefold's range. Small files have 16 KiB. Rows use 64 threads unless they say otherwise.

| | Stripefold | Baseline | CephFS | GlusterFS | MooseFS | ext4 |
|---|---|---|---|---|---|---|
| `make -j16` of git, s | 12.3 (12.0-12.4) | 12.8 | 116* | 157* | 57.8* | 10.1 |
| No-op `make`, s | 0.60 (0.57-0.74) | 0.70 | 6.21* | 5.66* | 4.26* | 0.45 |
| untar of git, s | 11.7 (11.3-12.5) | 12.5 | 19.2* | 38.4* | 13.6* | 0.18 |
| Creates with fsync/s | 4,251 (4,175-4,299) | 3,935 | 982 | 536 | 3,289 | 18.4k |
| The same with rename | 2,326 (2,280-2,432) | 24.1 | 500 | 292 | 3,288 | 7,585 |
| Creates with fsync/s, 1 thread | 367 (346-376) | 304 | 149 | 122 | 340 | 2,634 |
| Cold reads/s | 38.5k (38.5k-38.9k) | 16.6k | 1,907 | 1,825 | 17.5k | 880k |
| Cold reads/s, 1 thread | 2,302 (2,262-2,304) | 1,469 | 153 | 226 | 1,168 | 102k |
| Warm reads/s | 212k (211k-218k) | 115k | 11.4k | 40.3k | 31.8k | 837k |
| First listing with stat, entries/s, 4 threads | 195k (143k-200k) | 4,132 | timeout | 32.3k | 12.4k | 643k |
| Unlinks/s | 6,441 (6,346-6,501) | 895 | 1,386 | 612 | 15.7k | 17.1k |
| Warm stats/s | 12.6M (12.5M-12.9M) | 12.0M | 18.2k | 7.2M | 42.5k | 14.3M |
| Warm failed lookups/s | 17.5M (17.2M-17.8M) | 16.7M | 11.5k | 10.3k | 32.9k | 20.3M |
| Write MiB/s, 1 stream | 771 (770-803) | 932 | 360 | 256 | 500 | 1,464 |
| Write MiB/s, 8 streams | 1,364 (1,352-1,398) | 1,232 | 1,032 | 658 | 624 | 2,298 |
| Read MiB/s, 1 stream | 1,623 (1,541-1,692) | 1,375 | 338 | 261 | 646 | 6,176 |
| Read MiB/s, 8 streams | 4,904 (4,887-5,032) | 4,868 | 1,060 | 1,322 | 3,036 | 29.7k |

\* One run. CephFS's three listings were ended by a timeout after about 10 s each.

The baseline is 21% faster at one write stream. The cause is not known.

A mount option that is off by default gives up exact semantics for speed:

| Option | Result |
|---|---|
| [`--skip-read-only-flush`](../docs/semantics.md#locks) | 303k warm reads/s (288k-327k). No clear gain for `make`, at 12.7 s (12.4-12.8), or the no-op, at 0.58 s (0.56-0.59) |

The phases above last 2 s, so their directories do not split. After 10 s of plain creates they have, and cold
reads and unlinks of the earlier files cross shards:

| Per second, phases of 10 s | Creates | With rename | Cold reads | Listing | Unlinks |
|---|---|---|---|---|---|
| Stripefold, two runs | 3,988; 3,978 | 2,173; 2,039 | 29.7k; 29.7k | 172k; 186k | 3,211; 3,156 |
| MooseFS, one run | 3,187 | 2,870 | 16.7k | 11.6k | 14.4k |

## Design goals

The limits come from the rooflines in [small-file-latency.md](small-file-latency.md),
[read-path.md](read-path.md) and [streams.md](streams.md).
A bare factor such as 2x is relative to the fastest of the three other shared file systems, the *peers*.

| Work | Goal | Result | Status | Bottleneck |
|---|---|---|---|---|
| Build | At most 1.2x ext4's time | 1.23x, 1.18x and 1.18x against the preceding ext4 run; 1.22x between the medians | Met in 2 of 3 runs | The FUSE requests that compilers wait for, and the short writes of `ar` and `ld` |
| No-op build | At most 2x ext4's time | 1.3x | Met | |
| Creates | 15x CephFS, 4x MooseFS | 4.3x, 1.3x | **Missed** | The kernel locks a directory during a create, so 4 mounts and 4 directories allow 16 in flight. Each holds the lock for a lookup and a durable commit, 3 to 4 ms. Limit: 21,000/s |
| With rename | 2x the best peer | 0.71x | **Missed** | The same lock, held twice |
| Creates, 1 thread | 2x | 1.1x | **Missed** | 3 syncs, 5 round trips and 5 FUSE requests in sequence. Limit: 620/s |
| untar | 2x | 1.2x | **Missed** | The same sequence for each file |
| Cold reads | 2x | 2.2x; 1.97x on 1 thread; 1.8x in split directories | Met on 64 threads until a split | 4 FUSE requests and a round trip |
| Warm reads | 2x | 5.3x | Met | One FUSE request for the open and one for the close |
| Listing with stat | 2x | 6.0x | Met | |
| Unlink | 2x | 0.41x; 0.22x in split directories | **Missed** | The directory lock, held for a durable commit |
| Warm stat, failed lookup | 0.5x ext4 | 0.88x, 0.86x | Met | The kernel answers them |
| Write, 1 stream | 2x, or 80% of the limit | 1.5x; a third of FUSE's 2,300 MiB/s | **Missed** | Two copies and the pinning of pages, in the writer's time |
| Write, 8 streams | The same | 1.3x; 48%, 94% and 89% of ext4's rate divided by 1.5 | Met in 2 of 3 runs | All nodes write data and parity to one disk |
| Read, 1 stream | The same | 2.5x | Met | FUSE copies |
| Read, 8 streams | The same | 1.6x; 45% of FUSE's 11,000 MiB/s | **Missed** | No single cost; copies are a quarter of the CPU time |
| Storage node killed or paused | At most 100 ms extra; p99 under 1.5x | At most 22 ms extra; p99 at most 1.2x | Met | |
| Memory of a mount | 256 MiB plus its caches | 213 MiB with its caches | Met | |
| Memory of a node | Independent of the file count | Constant once the caches are full ([scale-runs.md](scale-runs.md)) | Met up to 34 million files | |
| Space, files from 1 MiB | Within 5% of 1.5x | 1.51x | Met | |

## A storage node fails

An open loop of 256 threads runs for 4 s at 70% of each system's own peak create rate. One node gets SIGSTOP
(for 3 s) or SIGKILL after 1.2 s. Stripefold then reads the files through other mounts at the same rate, and a
second node gets the same signal, so two are dead in the last case. Each cell has **p99 / longest wait** in ms
from the scheduled start, without the first second. In that second, Stripefold's longest wait was 66 ms. The peers ran once.

| | Operations/s | No fault | Paused | Killed |
|---|---|---|---|---|
| Stripefold creates, run 1 | 2,922 | 20 / 30 | 20 / 38 | 21 / 42 |
| Run 2 | 2,976 | 17 / 30 | 21 / 52 | 17 / 29 |
| Run 3 | 3,009 | 18 / 29 | 22 / 44 | 20 / 28 |
| Stripefold cold reads, run 1 | 2,922 | 1.3 / 3 | 1.5 / 13 | 1.5 / 13 |
| Run 2 | 2,976 | 1.2 / 3 | 1.4 / 12 | 1.3 / 13 |
| Run 3 | 3,009 | 1.5 / 3 | 1.7 / 13 | 1.4 / 12 |
| CephFS creates | 680 | 49 / 76 | 3,277 / 3,572 | 2,097 / 2,156 |
| GlusterFS creates | 375 | 94 / 144 | 3,015 / 3,187 | 57 / 99 |
| MooseFS creates | 2,167 | 14 / 24 | 1,245 / 3,022 | 31 / 412 |

All three peers wait until the paused node resumes.

## Memory and space

| Peak resident MiB of the largest process, three runs | Mount | Metadata node | Storage node |
|---|---|---|---|
| Stripefold | 201 to 213 | 72 to 78 | 84 to 94 |
| Baseline | 484 to 499 | 104 to 134 | 127 to 140 |

| Bytes per byte of data, at 4+2 | Live fragments | Storage nodes' disks | Metadata nodes' disks |
|---|---|---|---|
| Files of 1 MiB | 1.500 | 1.510 | 0.009 |
| Files of 1 to 16 MiB | 1.500 | 1.509 | 0.0002 |
| git's source: 4,333 files, 41.2 MB | 2.11 | not measured | not measured |

Short stripes have fewer data fragments, down to three copies ([fragment-size.md](fragment-size.md)).
The peers' memory and space were not measured.

## Method

All figures come from one 29-minute benchmark on a VM with 32 AMD EPYC cores, 125 GiB of memory, one ext4 disk,
Debian 12 and Linux 6.18. One system ran at a time, with its servers, 4 FUSE mounts and the load on the same cores.
Stripefold and the baseline alternated, on new clusters, with the others between them.

| System | Configuration | Syncs data |
|---|---|---|
| Stripefold, commit `2e012bf` | Release build, default settings; 3 metadata nodes, 6 storage nodes, 4+2, TLS, checksums | At `close` and `fsync` |
| [Baseline](baseline.md), commit `7573d55` | The same | At `close` and `fsync` |
| CephFS 16.2.15 | `ceph-fuse`, 3 monitors, 1 MDS, 6 BlueStore OSDs on preallocated files with SSD settings; data 4+2, metadata 3 copies; no authentication or encryption | At `fsync` |
| GlusterFS 10.3 | Dispersed 4+2 volume on 6 bricks, default options; no encryption | At `fsync` |
| MooseFS 3.0.117 | 1 master, 6 chunkservers, 3 copies, no trash; no encryption | **No** |
| ext4 | One directory on the same disk, no redundancy | At `fsync` |

[`stripefold bench`](../docs/benchmarking.md) of `2e012bf` drives every system and verifies every byte:

```sh
stripefold local up --state-dir /tmp/sf --mounts 4 --storage-nodes 6
run_bench() { stripefold bench run --mount /tmp/sf/mnt0,/tmp/sf/mnt1,/tmp/sf/mnt2,/tmp/sf/mnt3 "$@"; }
run_bench --workers 64 --duration 2s --keep create read-cold read-warm unlink
run_bench --workers 64 --duration 2s --keep create-rename list
run_bench --workers 1 --duration 2s --keep create read-cold
run_bench --workers 64 --duration 1s --headers 200 --keep stat stat-absent
run_bench --workers 1 --stream-size 1GiB stream-write stream-read
run_bench --workers 8 --stream-size 128MiB stream-write stream-read
run_bench --workers 256 --duration 4s --rate 2800 --keep --output faults.json create read-cold   # with signals
run_bench --workers 8 --duration 1500ms --keep --file-size 1MiB --max-file-size 16MiB create     # for space
```

Mount 0 extracts the uncompressed source of git 2.39.5 and mount 1 builds it twice. In every completed build, all
objects and the `git` program, read through mount 2, equaled the local ones. `stripefold bench build` runs these steps.

```sh
make -j16 NO_CURL=1 NO_EXPAT=1 NO_GETTEXT=1 NO_TCLTK=1 NO_OPENSSL=1 NO_PERL=1 NO_PYTHON=1 CFLAGS=-O2
```

A separate black-box C benchmark, which is not in this repository, checked three rows in one run with 64 threads:

| Per second | Stripefold | CephFS | GlusterFS | MooseFS | ext4 |
|---|---|---|---|---|---|
| Creates with fsync | 4,337 | 1,037 | 576 | 3,537 | 22.5k |
| Cold reads | 37.9k | 2,049 | 1,990 | 18.7k | 825k |
| Warm stats | 9.7M | 17.8k | 9.8M | 44.5k | 13.0M |

### Limits of these figures

- Cold means cold on the reading mount. Servers keep their caches, and ext4 reads come from the page cache.
- The network is loopback, and the build leaves 16 cores to the file system.
- The VM's speed varies. On another VM of the same kind, six runs of one binary gave 3,005 to 4,507 creates/s.
- The disk's speed varied: eight direct `dd` writers reached 1,930, 1,483 and 1,512 MiB/s.
- 90 GiB of memory were written once before the runs, because a VM's first use of a page is slow.
