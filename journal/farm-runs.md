# The farm job on 1,000 mounts

Each row is one run of `bench farm` on newly started machines of the sizes in docs/scale.md, except that the last two share theirs.
Machines differ between starts, so a difference of a second means little.

| Code | Job, median; slowest | Read; publish; verify | Requests; log entries per job | Metadata CPU per job |
|---|---|---|---|---|
| 0.2.0 | 23.9; 39.5 s | 8.4; 5.4; 5.0 s | 2,487; 453 | 0.94 s |
| Tree leases and busy directories | 18.2; 19.2 s | 8.3; 3.3; 2.2 s | 2,160; 234 | 0.25 s |
| And budgets for hedges, less prefetch, cached hot fragments, file leases | 10.7; 11.9 s | 4.2; 2.5; 0.4 s | 823; 218 | 0.16 s |
| And idle sessions | 11.8; 13.7 s | 4.5; 2.8; 0.4 s | 650; 269 | 0.16 s |
| 0.2.0 | 23.8; 38.1 s | 8.9; 6.0; 2.8 s | 2,316; 412 | 0.90 s |

With the code of the third row, the job took 10.6 s through `workspace run`, and 8.8 s with `--local-writes`. All mounts read one file of
4 MiB in 1.2 s. Phases of 8 s reached 24,900 creates/s, with the storage machines 85% busy, and 14,700 renames/s from random names, with the
metadata machines 75% busy. The first row's machines reached 23,300 creates/s with 0.2.0.

## From 12.7 s to 7.4 s

These runs are from the [unlanded tree](unlanded-work.md). The four changes of the table were ported later, and have not run on a cluster since.

A log of each call's start and duration showed what the counts had not. The following four changes were measured only together, with one run before and one after.

| Cause | Change |
|---|---|
| 1,000 new mounts began their TLS handshakes with all storage nodes at their first read, and waited for each other | A mount connects when it starts, and stays connected |
| A short read of a hot fragment got only a redirect, and so cost a second request | The redirect carries the bytes |
| The permission checks of a command fetched the times of split directories, with 30 reports and 30 leases per job | They fetch no times |
| The controller took the nodes with hot shards for slow ones, and moved their load to the others | [New rules](../docs/design/controller.md#slow-nodes). The last of them has not been triggered on a cluster |

Later runs found three more:

- Through `workspace run`, the job took 13.4 s, because `O_TMPFILE` creates did not count towards a directory's split. It now takes 7.6 s.
- A failover took 2.4 s, because congestion on any peer extended the election timeout. Now only the node's own or its leader's does. With 2,000 mounts a stall of 3.3 s remained.
- A small write waited 3 s for a space grant while a stream on its mount took each new one. Waiters are now served in order.

Three alternating runs then gave 7.4 to 8.7 s. In the slowest, three metadata nodes were still excluded, and renames ran at half the rate of the others.

## Wrong guesses

- **That metadata made the reads slow.** Reading clones from their images cut the metadata CPU time to a quarter and left the step as
  it was. By their sent segments, the storage nodes delivered about 20 MB per job for 1.4 MB of inputs.
- **That path walks no longer fetched times.** An `open` still counted as a call that needs them, so the second row has 1,100 partition
  reports per job.
- **That FUSE polling costs 25 mounts on 4 cores much.** Without it the job took 18.6 s and the same CPU time.
- **That fewer renewals would shorten the job.** Idle sessions removed a fifth of the requests and no time. The log entries rose, for a
  reason that is not traced.

## Release 0.5.0 on the reference cluster

**Question.** On one machine all tiers share the cores and one disk, and the closed loop did not gain from a quarter less CPU time. On separate machines,
does 0.5.0 reach 60,000 creates/s and 1,000 jobs in 5 s, also while machines fail, and which tier limits each? The smallest cluster that
answers it is the one on which the targets were set.

Commit `c86ff1ef`, one cluster. **The hosts took 15 to 26% of the average metadata machine's CPU time, and up to 57% of one machine's**, even 10% of an idle one's.
So each wake-up waited for the host, and these runs cannot be compared with the earlier ones. Every byte was right.

| Round | Job, median; slowest | Clone; read; write; publish | Requests; log entries per job | CPU per job: metadata; clients |
|---|---|---|---|---|
| New mounts | 12.1; 20.7 s | 1.4; 3.1; 1.3; 3.9 s | 661; 262 | 0.16; 0.71 s |
| The second | 8.5; 14.4 s | 0.4; 1.9; 1.5; 3.1 s | 520; 228 | 0.13; 0.57 s |
| The third, after 600,000 creates | 11.4; 17.7 s | 0.9; 1.3; 1.8; 4.7 s | 512; 212 | 0.16; 0.65 s |
| One metadata and two storage machines fall silent after 3 s | 9.9; 16.9 s | 1.1; 1.2; 1.4; 3.7 s | | |

4,000 workers made 19,600 creates/s after their first 4 s, 6,000 renames/s from random names and 8,100 unlinks/s. No tier was saturated: the metadata, storage and client
machines were 49, 57 and 43% busy. Each worker visits all shards, so the closed loop runs at the rate of the slowest leader: a `Mutate` took 76 and 114 ms on two nodes, and 13 to 39 ms on the others.
At 8,000 creates/s in an open loop the median was 50 to 79 ms and the p99 210 to 790 ms. A metadata machine's power loss and another's silence did not stand out from that, with stalls of 1.1 and 1.0 s.
The first 2 s in new directories had a median of 0.5 to 1.0 s.
