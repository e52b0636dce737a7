# The runs behind the figures of jobs

[performance.md](../docs/performance.md) has the current figures and targets. Several targets below are stricter than today's.

## The run at `bbba8b3b`

It alternated with `d3fe7e2c`, which lacks the [polling for replies](awaited-replies.md). Each pair is old, then new.

| Round | Wait for the host's CPUs, s | No policy, s | `--own-children`, s | `tar`, us per file | `git clone` | `rsync` | `rm` | Durable compiles, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 65; 41 | 15.5; 14.3 | 8.8; 8.9 | 1,459; 1,524 | 1,364; 1,371 | 2,384; 1,780 | 197; 167 | 3.8; 3.1 |
| 2 | 2; 4 | 13.5; 14.0 | 8.2; 8.2 | 1,451; 1,555 | 1,384; 1,222 | 1,895; 1,726 | 168; 138 | 2.9; 2.7 |
| 3 | 2; 12 | 13.2; 12.3 | 7.7; 7.9 | 1,348; 1,174 | 1,284; 1,186 | 2,220; 1,730 | 160; 132 | 2.8; 2.8 |

Only `rsync` gained more than the ranges, and `rm` gained in each round. So the jobs' figures are lower than at `7543cf37` because of the machine, not the code.

**The Linux job again gave no figure.** With `RUN_COUNT=3`, `scripts/workspace-job` was still running when its timeout of 240 s ended it. It stops at the first wrong output, and had reported none.
The timeout was probably too short for four rounds, but a hang is not excluded. `git status` ran right after it, which can explain its two outliers.

## The run at `7543cf37`

Each row is one of the three alternating rounds. The host was contended in the second.

| Round | Wait for the host's CPUs, s: 0.4.0; new | `bench job`, s: 0.4.0; no policy; `--own-children` | Durable compiles to ext4: 0.4.0; new | Eight read streams, MiB/s: 0.4.0; new; MooseFS |
|---|---|---|---|---|
| 1 | 1; 4 | 15.4; 14.5; 8.7 | 2.19; 2.12 | 2,735; 4,303; 1,194 |
| 2 | 80; 192 | 16.2; 20.6; 10.6 | 1.83; 2.58 | 4,465; 2,548; 1,023 |
| 3 | 5; 5 | 16.0; 15.5; 8.8 | 2.37; 2.04 | 4,724; 5,016; 2,761 |

**The Linux job gave no figure.** `scripts/workspace-job` exited with status 1 in all three rounds, after 95 to 109 s and with no message on standard error. Its standard output, where `cmp`
reports a difference, was not kept. The likely cause is the script at that commit: Linux stores the builder's user name in the image unless `KBUILD_BUILD_USER` is set, so the output of uid 1000
differs from root's. That was not confirmed, so this run does not exclude a wrong output.

## `bench job` at `63dd1103`

These runs alternated with 0.4.0 on an otherwise idle VM with 32 AMD EPYC cores, over loopback.
[`bench job`](../docs/benchmarking.md#builds) ran with its defaults on two mounts and 6 storage nodes. The job below [`--own-children`](../docs/semantics.md#owned-trees) ran second on the same cluster.

| Step, s | 0.4.0 | No policy | `--own-children` |
|---|---|---|---|
| Populate | 4.51 (4.49-5.37) | 4.38 (4.25-4.71) | 2.94 (2.84-3.11) |
| Build | 4.30 (4.19-4.82) | 4.44 (4.38-4.65) | 4.04 (3.97-4.20) |
| Publish | 2.46 (2.35-3.04) | 2.49 (2.44-2.78) | 0.72 (0.71-0.75) |
| Delete | 2.97 (2.83-3.76) | 2.96 (2.87-3.22) | 0.50 (0.46-0.60) |
| Whole job | 14.3 (13.9-17.1) | 14.3 (14.0-15.4) | 8.4 (8.1-8.6) |
| Ratio to ext4 | 5.5 | 5.6 | 3.3 |
| Target | | [0.3.0's 10.6 s](cost-of-the-fixes.md), **missed** | 1.8 times ext4, **missed** |

## Figures of 0.2.0

These were measured [shortly before 0.2.0](second-release-performance.md), with busy polling, early creates and removal leases:

| Work | 0.2.0 | Comparison |
|---|---|---|
| `snapshot create` of Linux's source, s | 0.60 (0.55-0.62) | Target: 1, met |
| `tree clone` of that snapshot, ms | 67 (48-73) | Target: 100, met |
| `tree import` of Linux's source, s | 6.6 (6.5-7.9) | Target: 10.0, met; **missed** at 1 ms with 10.4 |
| `make -j16` of git, s | 12.8 (11.9-13.1) | ext4: 10.9; target of 1.1x **missed** |
| SQLite selects/s | 3,711 (3,097-4,245) | 0.1.0: 266; target of 20x **missed** |
| Cold reads of 16 KiB per s | 42.3k (38.7k-45.4k) | MooseFS: 19.3k |

## Jobs of 0.3.0

These are the times of a whole [`workspace run`](../docs/workspaces.md), with creation, publishing and removal, as ratios to the same
job in an existing tree on ext4. The mount has run a job of the previous snapshot, except in the rows with a new mount.
The VM's [host was contended](#method) during the loopback rows, but not during those at a round trip of 1 ms.

| Job | ext4, s | Local overlayfs | Durable (default) | Its target | `--local-writes` | Its target |
|---|---|---|---|---|---|---|
| Incremental Linux `make` | 3.83 (3.59-4.10) | 0.96 (0.92-1.19) | 1.83 (1.71-2.77) | 1.35, **missed** | 1.10 (1.00-1.19) | 1.1, borderline |
| The same, new mount | | | 1.91 (1.78-2.07) | | 1.22 (1.10-1.40) | |
| Linux `make` at 1 ms | 3.60 (3.50-3.93) | 1.06 (1.00-1.06) | 2.05 (2.04-2.15) | | 1.16 (1.14-1.21) | |
| The same, new mount | | | 2.24 (2.14-2.29) | 1.6, **missed** | 1.46 (1.42-1.52) | 1.4, **missed** |
| 1,000 short compiles | 2.40 (2.34-2.46) | 1.04 (0.95-1.08) | 1.87 (1.87-1.89) | 1.25, **missed** | 1.08 (0.99-1.11) | 1.07, **missed** |
| The same with CMake and Ninja | 2.94 (2.75-2.97) | 1.03 (1.03-1.03) | 2.22 (2.10-2.31) | 1.25, **missed** | 1.07 (0.99-1.20) | 1.07, borderline |
| First `git status`, 10,000 files | 0.03 (0.03-0.03) | 1.68 (1.45-1.71) | 69 (64-71) | 2, **missed** | 2.90 (2.48-4.90) | 2, **missed** |
| `pip install`, 500 modules | 1.79 (1.56-1.99) | 1.19 (1.13-1.19) | 2.74 (2.69-2.89) | 2, **missed** | 1.07 (1.03-1.25) | 1.1, met |
| untar, 3,000 files | 0.14 (0.12-0.14) | 2.30 (2.19-2.43) | 39 (38-39) | | 2.56 (2.23-2.93) | 1.5, **missed** |

In these runs the first `git status` of a clone [read every file](workspace-run.md); 0.5.0 reads none. A local overlayfs
misses the target for untar too. These runs were not profiled; the journal has earlier analyses of
[builds](build-overhead.md) and [serial commits](serial-commits.md).

| Mount's CPU time, as a share of the job's | Durable (target: 8%) | `--local-writes` (target: 1%) |
|---|---|---|
| Incremental Linux `make` | 34%, **missed** | 1.9%, **missed** |
| 1,000 short compiles | 12%, **missed** | 0.1%, met |
| The same with CMake and Ninja | 17%, **missed** | 0.1%, met |

### Method

One VM with 32 AMD EPYC cores, Linux 6.18 and one ext4 disk ran the servers, the mounts and the load, alternating between systems.
Stripefold is `7ae5153`, and 0.2.0 is `52b4b7e`: release builds with default settings, 3 metadata nodes, 6 storage nodes, 4+2 and TLS.
Debian 12's MooseFS had 6 storage nodes, 3 copies and no encryption.

```sh
WORKLOADS=linux scripts/workspace-job /tmp linux    # also compiles, ninja, git, pip and untar
stripefold local up --state-dir /tmp/sf --mounts 32 --storage-nodes 6
stripefold bench run --mount "$(seq -s, -f /tmp/sf/mnt%g 0 31)" --workers 256 --duration 3s --keep create unlink create-rename
```

- The Linux job edits ten files of a built Linux 6.1 (`tinyconfig`). Builds use `-j32`.
- Every job publishes one file durably, which is compared with the local job's. Copying and removing the ext4 tree are not timed; mounting and removing the overlayfs are.
- The three runs of a job share a cluster. Each small-file run has a new one, and its last phase unlinks the files of the other two.
- A TUN device adds the round trip. One thread forwards all of its packets, which may limit the rates.
- The VM's CPUs waited 797 s for the host, and used 2,162 s, during the loopback jobs and Stripefold's first small-file run. They waited
  231 s during one run of 0.2.0 and MooseFS, and at most 18 s in each other part.
