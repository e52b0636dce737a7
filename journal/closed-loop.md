# What limits the closed loop, and the requests that no call needs

## Problem

With 100 mounts, 15 metadata nodes and 24 storage nodes on one machine, a create took a quarter less CPU time than in 0.4.0. But the closed loop
was no faster, and its p99 was worse. On [1,000 mounts](farm-runs.md), a job of 40 files sent 520 metadata requests, of which 200 were for leases.

## The closed loop

512 workers create files of 16 KiB for 5 s, on an idle VM with 32 cores and one disk. Each cell has two phases on one cluster.

| | Creates per second | p99, ms | Cores that are busy | A log sync, ms | Fragments per create |
|---|---|---|---|---|---|
| 0.4.0 | 6,668; 6,871 | 386; 173 | 90 to 95% | 4.0; 4.1 | 1.6; 1.5 |
| Before these changes | 8,925; 7,327 | 138; 271 | 76 to 88% | 3.6; 4.9 | 0.3; 0.2 |
| The same on tmpfs | 9,956; 8,952 | 119; 152 | 92 to 94% | 0.3; 0.5 | 0.6; 0.4 |
| Staging in contended directories too | 9,089; 8,071 | 151; 195 | 67 to 86% | 3.0; 4.0 | 0.0; 0.1 |
| No polling for FUSE requests | 8,948; 8,081 | 136; 250 | | 3.5; 4.5 | 0.3; 0.2 |
| Two Tokio workers per process | 8,925; 8,309 | 147; 201 | | 3.4; 4.0 | 0.3; 0.2 |

**The CPU is the limit.** A create takes 2.8 ms in the cluster and 0.23 ms in the generator, so 32 cores allow 10,500 per second, and tmpfs comes within 6% of that.
The target of 2.5 times 0.4.0 needs 1.7 ms. The directory lock is no limit, since 512 workers share 400 locks, and the split directories load all shards alike.

**The one disk makes the tail.** This release stages nearly all files, where 0.4.0 wrote half of them as stripes. A staged create writes 85 KiB to the five logs, or
750 MB/s in all. In the runs with a bad p99 the syncs took 5 to 6 ms on average and over a fifth of the cores were idle; one such run made 6,368 per second with a p99 of 430 ms.
Stripes would avoid that for more CPU time, and machines with their own disks do not share this limit, so the rule for staging stays.

The profile of a saturated cluster with 32 mounts and 5 metadata nodes has the same costs per create, and is flat:

| Metadata nodes, 1.3 ms | Share | Mounts, 1.4 ms | Share |
|---|---|---|---|
| Sending and receiving, with TLS and the kernel | 28% | Mutations, with their RPCs | 13% |
| Executing and applying | 16% | Three GETATTRs, with `/proc` | 14% |
| Writing the log | 9% | The lookup | 7% |
| Encoding and decoding | 8% | Locking and reading the cache | 7% |
| Checkpoints | 5% | The kernel, in all rows together | 25% |

## Requests for leases

Each request was logged with its key. 100 mounts alone did not show the cluster's counts, because their `jobs` directory never splits. With
`directory_split_entries = 64` they did. The table has the second round of `bench farm`, per job, including 5 s after its end.

| | Before | After |
|---|---|---|
| `RenewSessions` | 88.6 | 49.1 |
| `PollRevocations`; `PollLeaders` | 50.2; 7.3 | 6.1; 3.3 |
| `AcquireLeases`; `AcknowledgeRevocations` | 43.0; 32.2 | 10.5; 1.0 |
| `GetPartitionReport` | 36.8 | 2.2 |
| Log entries | 242 | 191 |
| `AnnounceNode`; `GetMetadataSpace` | 23.1; 23.1 | Under 1; 8.0 |

A job's 400 path walks through `jobs` paid for its times after four walks per partition. That counted only the report. But each report is followed by a lease, a term with two
entries and its renewals, a poll, and at the next job's `mkdir` a revocation. The changes were measured together. Without the split, the first four gained nothing beyond the noise, so the gain is the first one's.

| Change | Reason |
|---|---|
| The times of each partition but the first two cost 32 walks | Six requests, each as expensive as five walks |
| A background request that finds the directory split stops there | Its walks paid for one report |
| No report while the lease is being requested, and no term for a lease that was refused before | The answer makes the report needless, and the term was started although the cache had decided against it |
| An own change during the backoff resets a partition's misses | They added up during a storm, so each writer leased all partitions at the next pause |
| Announcements go only to nodes that the controller does not reach, and to all every 16 s | 0.31 requests per create at 1,000 per second, then 0.05 |
| With ample space, a round of space reports lasts 200 ms per node | 0.31, then 0.10 |
| The two entries of a pack wait for a client's entry | They were 0.1 entries per create. The messages did not fall beyond the noise |

## Together

Three alternating runs against 0.4.0 are in [performance.md](../docs/performance.md). At 2,000 creates per second, a create took 4.8 ms and 25.0 packets, against
4.6 to 4.9 ms and 25.3 or 25.4 packets before these changes. So **they gain nothing measurable there**, where 15 of the packets are the three client requests and their Raft messages.
The closed loop made 7,958 creates per second against 7,556, with a p99 of 166 ms against 138. The gain of the farm job has not been measured on many machines.

## Not built

| Option | Reason |
|---|---|
| Answer a create before its entry is durable | A failover would break `O_EXCL` |
| Longer intervals for `ExchangeProgress`, 0.5 requests per create at 2,000 per second | Its 50 ms are the window in which a [rollback](../docs/design/rollback.md) goes unnoticed. Its rate does not grow with the load |
| Fewer bare acknowledgements, 4.6 of 25 packets | Each is the end of an exchange that no other follows within the kernel's 40 ms, which no socket option lengthens |
| Spread the sibling directories that one client makes | The start of a storm in four new directories would use four shards. But so would each extracted tree, and every reader would need a term in each |
| Refuse a change during a split without a log entry | That is one of about twelve requests that each mount sends to a new directory's shard |
| Leave staged values out of a checkpoint | Checkpoints take 6 of 91 KiB per create |

## Wrong guesses

- **That a quarter less CPU time at 2,000 per second is a quarter more throughput.** Most of it came from fewer messages, which a saturated cluster batches anyway. There a create takes
  2.9 ms instead of 3.4, and runs differ by more than that with the disk's state.
- **That refused leases of the output directories caused the terms.** Removing those terms changed no count.
