# The metadata nodes' share of a durable operation

## Problem

With 100 mounts, 15 metadata nodes and 24 storage nodes on one machine, at 2,000 creates of 16 KiB per second, the metadata nodes took 3.3 ms of CPU time
and 39 context switches per create. The goal was 1 ms. **It is missed.** The profile is flat: about half is the kernel, and code that runs after a
wake-up takes two to three times as long as in a saturated process. So the counts below decide, and no function does.

## One log entry

From the source, and from `perf record -e sched:sched_switch` of a sync. The entry is alone in its batch, in a group of five.

| | Before | Now |
|---|---|---|
| Client messages | 2 | 2 |
| Raft messages, and syncs | 8; 5 | 4; 3 |
| Wake-ups by a message: the request, appends, acknowledgements | 1 + 4 + 4 | 1 + 2 + 2 |
| Hand-offs to a log thread | 5 | 3 |
| Sleeps within the syncs | 15 | 9 |
| Hand-offs to the executor, the applier and the pool | 0, but several after each long poll | 0 |
| Timers that are set and cancelled: Raft requests, late commit | 4 | 2 + 1 |
| Messages for the commit index | 0 | 0 |
| **Context switches** | **At least 29** | **17** |

A sync sleeps three times here: for the data, for the inode and for the cache flush. The disk has no FUA, and its ext4 has no journal, so `fdatasync` also
writes the new mtime. That costs 80 to 110 us of CPU time.

A create is 2.4 such entries, of which 0.4 are packs, usage, summaries and sessions. It also has a lookup and 1.5 further client requests, mostly renewals, leases and latency reports.
Entries overlap, so the cluster makes about 4.5 syncs per create, and not 7.

## Idle work

The same cluster without load takes 0.7 to 1.1 cores on its metadata nodes, which counts as 0.35 to 0.55 ms per create.

| Per node and second | |
|---|---|
| Raft heartbeats received, from 4.7 peers | 68 |
| Announcements and space reports received, one each per peer | 32 |
| Renewals | 13 to 70 |
| Log batches, mostly of witnessed counters | 19 |
| Context switches | 530 to 670 |

Shards already share their replica sets: a founded cluster gives both shards of a leader the same followers, and with a multiple of five nodes the sets are disjoint.
After a failure, the two shards of that node go to two of its four peers, which then lead half as many again. Replicas that move to added nodes do not keep those sets.

## Roofline

With 35 us for each end of a message, 90 us per sync and 100 us to execute and apply an entry, two lone entries take 2 x (10 x 35 + 3 x 90 + 100) = 1.4 ms, and the
lookup 0.1 ms. So 1 ms needs one entry per create or longer batches. In a closed loop, where batches form by themselves, a create does take 1 ms.

## Designs

`bench cost` on an idle VM with 32 cores, two runs each. The host was busy at times, which the mounts' CPU time shows, since their program was the same. The first four rows
add up. Each of the later ones is added to the fourth, and the last four also have the fifth. Times are us per create.

| | Metadata | Switches | Mounts | Closed loop: metadata | Switches | Mounts |
|---|---|---|---|---|---|---|
| Before | 4,033; 3,321 | 38; 39 | 2,271; 2,074 | 1,590; 1,178 | 13.6; 12.4 | 2,153; 1,781 |
| **[Thrifty replication](thrifty-replication.md)** | 3,399; 2,878 | 32; 34 | 2,513; 2,092 | 1,521; 1,246 | 13.6; 12.6 | 2,203; 1,938 |
| A hand-off needs two long polls | 2,976; 2,678 | 28; 31 | 2,379; 2,021 | 1,200; 1,026 | 8.1; 7.6 | 1,998; 1,807 |
| Instead none, and 5 ms of inline tasks | 2,835; 2,707 | 27; 30 | 2,274; 2,087 | 969; 955 | 5.6; 5.5 | 1,822; 1,837 |
| Long timers end on a grid of 32 ms | 2,642; 2,772 | 30; 28 | 2,015; 2,188 | 993; 1,165 | 5.7; 5.5 | 1,871; 2,277 |
| One Tokio worker | 2,677; 3,037 | 28; 19 | 2,120; 2,841 | 992; 1,413 | 5.7; 5.9 | 1,867; 2,640 |
| A follower runs to completion | 2,490; 2,841 | 26; 17 | 1,980; 2,780 | 888; 1,319 | 5.2; 5.7 | 1,742; 2,470 |
| `staging_rate = 0` | 2,394; 2,702 | 29; 21 | 2,335; 2,991 | 842; 1,050 | 5.2; 5.6 | 1,751; 2,133 |
| mimalloc purges after 10 s | 2,669; 2,986 | 29; 25 | 2,074; 2,573 | 869; 1,129 | 5.3; 6.0 | 1,777; 2,129 |

- **Long polls.** One poll in 30 to 50 took over 500 us on a loaded machine, probably from preemptions and page faults. Each sent its task, and all that it woke, to other threads
  for 16 polls, so the executor and the appliers nearly always ran on their own threads. No hand-off at all would leave a slow store on the network thread. So on a metadata node long polls now
  have to add up to 10 ms, while each short one deducts 0.5 ms. The limit of 500 us for inline tasks stays, because a busy node needs more than one core.
  This rule lies between the third and the fourth row, and has not run on an idle machine. At a load of 125, one run with it and thrifty replication took 2,428 us and 19.5 switches, and one without both 2,511 us and 28.3.
- **Run to completion.** The log thread got a reactor of its own, and the connections with appends moved to it. That saves one hand-off of a follower's four context switches. It gained about 3% of the
  tier's CPU time and nothing for one client, at 2.5 ms per create in both. It needs a second connection per peer, and a stalled disk stops that connection. Not kept:
  `experiments/log-thread-reactor.patch` is the prototype.
- **Without staging**, the mounts and storage nodes took 870 us more in the first run, so staging stays.
- **The grid of timers, one worker and later purges** gained nothing beyond the noise, and were not kept.

### Cheaper syncs

One thread wrote and synced files in turn, on a machine with a load of 57. Medians of 300, in us of CPU time and of elapsed time.

| | 4 KiB | 20 KiB |
|---|---|---|
| Buffered, appended | 140; 666 | 174; 898 |
| Buffered, already written, as the log is | 85; 449 | 109; 574 |
| `O_DIRECT` and `fdatasync` | 73; 449 | 90; 587 |
| `O_DIRECT` with `O_DSYNC` | 73; 453 | 91; 553 |

All three writes to written blocks sleep three times. Direct I/O would save under 20 us per sync, or 3% of the tier, so it was not built. Nor was asynchronous I/O: without FUA the
kernel makes the same sleeps in a worker thread, which takes them out of the process's account and saves nothing.

## Wrong guesses

- **That a hand-off per follower is the difference to a prototype.** The hand-offs that mattered were unplanned ones, and no count from the source shows those.
- **That Tokio's idle workers cost much.** One worker changed nothing.
