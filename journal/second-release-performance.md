# Performance of 0.2.0

These figures were measured shortly before 0.2.0, with busy polling, early creates and removal leases, and with the scripts of
that time. They are medians of three runs, with ranges in parentheses. [docs/performance.md](../docs/performance.md) has the current ones.

## Workspaces

The job clones a built Linux 6.1 (`tinyconfig`), edits ten files, runs `make -j16`, publishes the kernel and removes
the workspace. On ext4 it uses `cp -a` and `rm -rf`.

| Linux's source | Loopback | Round trip of 1 ms | Target | Status of the median |
|---|---|---|---|---|
| Whole job, s | 7.3 (7.2-8.2) | 8.7 (8.7-8.8) | Below ext4's 10.6 | Met |
| Its `make` (ext4: 3.9), s | 7.1 | 8.4 | | |
| `tree clone` of a snapshot, ms | 67 (48-73) | 46 (36-100) | 100 | Met |
| `snapshot create`, s | 0.60 (0.55-0.62) | 0.80 (0.73-0.95) | 1 | Met |
| `tree clone` of a live tree, s | 0.51 (0.51-0.69) | 0.81 (0.65-1.04) | 1 | Met |
| `tree import`, s | 6.6 (6.5-7.9) | 10.4 (8.8-11.8) | 10.0, twice `tar x` and `sync` | Met; **missed** at 1 ms, not profiled |
| `tree remove`, ms | 36 (28-41) | 40 (36-69) | 50 | Met |
| `tree usage`, ms | 8 (7-9) | 11 (10-21) | 100 | Met |

Earlier, on a busy machine, [2,000 clones](images.md) took 2.1 s (target: 10 s), and [usage accounting](usage-and-quotas.md)
added 0.3% to the metadata CPU time of creates (target: 5%).

## Results

| | Stripefold | At 1 ms | 0.1.0 | ext4 |
|---|---|---|---|---|
| `make -j16` of git, s | 12.8 (11.9-13.1) | 14.0 | 12.5 (11.6-13.0) | 10.9 |
| untar of git, s | 8.2 (7.6-8.9) | 25.7 | 11.6 | 0.19 |
| Cold `du`, s | 0.15 (0.13-0.44) | 0.22 | 0.29 | 0.02 |
| `chown -R`, s | 0.79 (0.78-0.88) | 1.5 | 5.0 | 0.04 |
| `rm -rf`, s | 1.3 (1.2-1.5) | 2.1 | 5.5 | 0.16 |
| `bench job`, 500 short compiles, s | 4.9 (4.7-5.0) | 10.4 | 8.2 | 1.4 |
| Its cold build, s | 2.1 (2.0-2.2) | 2.4 | 2.6 | 1.3 |
| SQLite selects/s | 3,711 (3,097-4,245) | 3,373 | 266 | 71.2k |
| WAL inserts/s, `synchronous=normal` | 3,051 (2,871-3,397) | 2,379 | 106 | 50.5k |
| WAL inserts/s, `synchronous=full` | 900 (832-910) | 305 | 106 | 4,831 |
| Metadata CPU per create, 64 threads, us | 432 (396-451) | 584 | 651 | |

Small files have 16 KiB, and their rows use 64 threads in shared directories.

| Per second | Stripefold | At 1 ms | 0.1.0 | MooseFS | CephFS | ext4 |
|---|---|---|---|---|---|---|
| Creates with `fsync` | 5,573 (5,198-5,775) | 3,451 | 4,119 | 3,539 | 934 | 16.1k |
| The same, 1 thread | 578 (486-591) | 178 | 315 | 378 | 114 | 752 |
| Write-then-rename | 2,901 (2,540-3,018) | 1,577 | 2,267 | 3,443 | 454 | 4,374 |
| Unlinks, without a final `fsync` | 24.0k (22.2k-26.6k) | 17.8k | 5,919 | 16.2k | 1,323 | 15.3k |
| With it (patched benchmark) | 23.2k (21.1k-24.1k) | 15.5k | | | | |
| Cold reads | 42.3k (38.7k-45.4k) | 22.0k | 37.5k | 19.3k | 1,918 | 778k |
| MiB written, 1 stream | 987 (949-1,031) | | 726 | 521 | 316 | 1,753 |
| MiB read, 8 streams | 4,818 (4,638-4,934) | | 4,903 | 2,856 | 990 | 34.5k |

These tools write Linux's `drivers/usb`; pip installs Pygments without compiling.

| Seconds, loopback / 1 ms | untar | `cp -a` | `git checkout` | `rsync -a` | `pip install` |
|---|---|---|---|---|---|
| Stripefold | 1.6 / 5.0 | 1.7 / 4.8 | 1.8 / 5.3 | 3.4 / 8.2 | 2.4 / 3.4 |
| In an [owned tree](../docs/semantics.md#owned-trees) | 1.4 / 2.9 | 1.4 / 2.8 | 1.4 / 2.9 | 2.1 / 3.7 | 2.4 / 3.5 |
| 0.1.0 | 2.7 | 2.6 | 2.6 | 5.7 | 3.0 |
| MooseFS | 2.8 / 12.3 | 2.6 / 11.9 | 2.7 / 14.2 | 5.4 / 26.3 | 4.1 / 13.7 |
| CephFS | 4.0 / 5.2 | 3.5 / 5.0 | 3.1 / 5.0 | 5.6 / 9.3 | 4.4 / 5.6 |
| ext4 | 0.05 | 0.05 | 0.13 | 0.15 | 1.5 |

**This untar costs the cluster 11.8 s of CPU time** (37 s at 1 ms; 0.1.0: 3.3 s), because idle cores poll between serial commits.
[On another VM](serial-commits.md#polling), polling raised it from 3.2 to 13.3 s and saved a quarter of the wall time. `--busy-poll 0s` disables it.

## Targets

| Work | Target | Result on loopback | Bottleneck and roofline |
|---|---|---|---|
| git's `make` | 1.1x ext4's time | **Missed**: 1.18x; 1.28x at 1 ms | [113,000 FUSE requests](build-overhead.md#gits-make): about 1.03x; the rest is unexplained |
| Cold build | 1.4x | **Missed**: 1.6x; 1.9x at 1 ms | [71 FUSE requests and 1.6 commits](build-overhead.md) per compile: 1.25x |
| Build after a remount, with the disk cache | No data fetched | [Met earlier](disk-cache.md); Linux fetched 4 fragments of 1,204 | |
| The five tools | 2x the best peer; at 1 ms, ahead if owned | **Missed**: 1.5x to 1.7x. Met at 1 ms | [Two commits per file](serial-commits.md): 1.4 s for untar |
| `rm -rf`, `chown -R` | 10x 0.1.0 | **Missed**: 4.3x, 6.3x | FUSE requests: about 0.6 s, 0.4 s |
| Cold `du` | 10x | **Missed**: 1.9x | A warm `du` of Linux: 4x |
| Creates | 2x the best peer | **Missed**: 1.6x | [Three sequential syncs](shared-directories.md) on one shared disk: 6,150/s |
| Write-then-rename | 2x | **Missed**: 0.84x | A commit under the kernel's directory lock: 3,800/s |
| Unlinks | 2x | **Missed**: 1.5x | Three FUSE requests under that lock: 32.7k/s |
| SQLite select | 20x 0.1.0 | **Missed**: 14x | Six FUSE requests: 4,800/s |
| WAL insert | 20x | Met with `normal`: 29x. **Missed** with `full`: 8.5x | Nine requests and a commit: 1,030/s |
| 1 write stream; 8 read streams | 2x the best peer | **Missed**: 1.9x, 1.7x | [Copies](streams.md); FUSE alone: 2,300 and 11,000 MiB/s |
| Metadata CPU per create | 0.25x 0.1.0 | **Missed**: 0.66x | [Kernel time alone](commit-cpu.md): about 0.3x |

Elapsed time at a round trip of 20 ms gives the round trips per file. A commit needs 1.5; its sync and CPU time add about 0.2.

| Work | Default (target) | Owned (target) | Status |
|---|---|---|---|
| untar | 3.73 (3.3) | 1.99 (1.7) | **Missed**; rooflines 3.15, 1.65 |
| `cp -a` | 3.61 (3.4) | 1.96 (1.8) | **Missed**; the same |
| `rm -rf`, without `fsync` | 0.08 (0.3) | 0.09 (0.3) | Met |
| Cold read of a tree | 0.31 (0.3) | 0.24 | **Missed** by 0.01 |
| Write and rename | 4.97 (4.7) | 1.76 (1.7) | **Missed**; rooflines 4.5, 1.5 |
| The same, 16 threads, shared directory | 20.7 (20) | | **Missed**; directory lock: 17 |
| Append and `fsync` | 1.77 (1.7) | | **Missed**; roofline 1.5 |

## Method

One VM with 32 AMD EPYC cores, Linux 6.18 and one ext4 disk ran the servers, four mounts and the load, alternating between systems. Stripefold is
`d1410d3`, and 0.1.0 is `5a84f5b`: default settings, 3 metadata nodes, 6 storage nodes, 4+2 and TLS.
Debian 12's MooseFS (3 copies) and CephFS (`ceph-fuse`, 4+2) had 6 storage nodes and no encryption. **Neither makes data durable
at `close`, and MooseFS does not at `fsync`.** CephFS's figures are one earlier run on another VM.

```sh
stripefold local up --state-dir /tmp/sf --mounts 4 --storage-nodes 6
scripts/bench-suite /tmp/sf/mnt0,/tmp/sf/mnt1,/tmp/sf/mnt2,/tmp/sf/mnt3 git-2.39.5.tar
scripts/workspace-job /tmp linux
```

- A TUN device adds round trips. Those figures are single runs, except for workspaces. The VM's host was contended around the tree commands at 1 ms and the counts at 20 ms.
- Each run has a new cluster, but workspace runs share one. The live tree is an import with a new file in each directory.
- Phases last 2 s, so directories do not split. The unlinks used [removal leases](removal-leases.md), which are gone.
- SQLite runs from Python for 0.7 s, one statement per transaction.
- The five tools, `chown -R` and `rm -rf` include a final directory `fsync`.
- Cold refers to the reading mount. Servers and ext4 keep their caches.
