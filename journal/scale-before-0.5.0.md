# Runs on many machines before 0.5.0

The first section is from 0.3.0. The machines differed in speed by up to 2x, and their network was a tunnel with a round trip of 2 ms or more.

## 1,000 jobs at one instant

[`bench farm`](../docs/benchmarking.md#the-farm-job) ran with default settings on 15 metadata machines of 4 cores, 24 storage
machines of 2 cores, and 40 client machines of 4 cores with 25 new mounts each. Each column is **one run** on the same
machines, and every byte was right. In the last, a metadata machine and two storage machines fall silent after 1 s.
That was the second round on the same servers, which may favor it.

| | Goal | 0.2.0 | 0.3.0 | With failures |
|---|---|---|---|---|
| Job, median; slowest | 6.5 s; 8 s | 23.8 s; 38.1 s | **11.8 s; 13.7 s** | 10.9 s; 14.3 s |
| Clone; read; write, median | | 2.3; 8.9; 1.0 s | 2.3; 4.5; 0.8 s | 1.9; 3.8; 0.9 s |
| Publish; verify, median | | 6.0; 2.8 s | 2.8; 0.4 s | 2.7; 0.3 s |
| Metadata requests; log entries per job | 300; 150 | 2,316; 412 | **650; 269** | |
| CPU per job: metadata nodes; client machines | | 0.90 s; 1.85 s | 0.16 s; 0.94 s | |

The goals are missed. The client machines' CPU time alone would take 5.9 s on their 160 cores. The busiest storage machine
is 87% busy during the reads, and the busiest metadata machine 80% during the writes. Counts include 5 s after the last
job. Mounts now open their sessions when they start, which is outside the measurement. The journal has
[earlier runs](farm-runs.md), with creates, renames and a hot file.

**All following sections were measured with 0.2.0**, without link-time optimization and with `node_out_timeout` 10 s.
With 2,000 clients, most goals for latency, throughput and rebuild were missed. The journal has the
[traces and failed runs](tail-latency.md) and the [runs of earlier versions](scale-runs.md).

## A build on 1,000 machines

The one run had 12 metadata machines of 8 cores, and 399 storage nodes (8+3) and 588 FUSE mounts on one-core machines of
their own. 586 jobs start within 30 s. Each compiles half of git 2.39.5 with its log on the file system, and takes the
other half from a neighbor. A storage machine and a metadata machine are destroyed during the compiles.

| Step | Median | Longest |
|---|---|---|
| `tree import`; `snapshot create`, once | 2.4 s; 0.2 s | |
| `tree clone` | 0.3 s | 0.8 s |
| Compile 198 files; 50 and 56 s on two local disks | 74 s | 125 s |
| Copy and rename them into 4 shared directories | 19 s | 35 s |
| Copy the neighbor's objects | 20 s | 34 s |
| Link and run | 7.2 s | 16 s |
| Verify from a third machine | 1.7 s | 12 s |
| `tree remove` | 0.14 s | 1.1 s |

No step failed, and all 232,642 objects and programs had the SHA-256 of a local build. An
[earlier attempt](tail-latency.md#a-livelock-that-the-simulator-could-not-find) whose jobs all started at
once failed with `EIO`. One cause is fixed, but that start was not repeated.

## 2,000 clients

[`stripefold bench`](../docs/benchmarking.md) creates files of 16 KiB in 4 new directories through library clients, in an open
loop. Beside them, a FUSE mount on each client machine appends to logs and writes a stream.

| | Full size | Small |
|---|---|---|
| Metadata machines of 8 cores | 24 | 8 |
| Storage nodes; their machines of 4 cores | 400; 100 | 20; 10 |
| Library clients; their machines of 4 cores | 1,920; 80 | 2,000; 16 |
| Creates/s | 30,000 | 9,600 |
| Latencies cover | One run, **24 of its clients** | One run, all clients |

| Period | Goal | Full size | Small |
|---|---|---|---|
| No fault, p99 | 3 times an idle cluster's 51 ms | 102 ms; **295 ms** in another period | 63 to 90 ms |
| New clients start, longest | 300 ms | **10.8 s** | **6.0 s**\* |
| They start again in the same directories | 300 ms | | 105 ms\* |
| Metadata node killed, longest | 350 ms | **791 ms**, in the end of the start's backlog | 277 ms |
| Metadata node silent, longest | 600 ms | 457 ms | 507 ms |
| Leaders rebalance, longest | No stall | 213 ms | 147 ms |
| The killed node returns, longest | No stall | **726 ms** | **432 ms** |
| Metadata node loses 10% of its packets, p99 from 2 s on | 2 times normal | 147 ms | |
| It sends 80 ms late | The same | | 74 to 106 ms |
| It has a slow disk, and another has busy loops | The same | 115 ms | |
| Four storage machines have one of these faults each | The same | 94 ms | |
| Storage machine destroyed, longest | 100 ms more | 154 ms | |

\* With 48 storage nodes and 8,300 creates/s.

On a smaller cluster, the p99 recovered from each kind of slow node within 2 s, except from busy loops on a metadata
node (**3 s**). The small clusters of the table ran before the
[damping of elections](../docs/design/raft.md#elections-and-reads). The full size ran twice without an error, and the second
run's files were read back after four storage machines had been destroyed. No machine lost over 6% of its CPU time to
its host before a phase, but up to 23% during one.

## Peak and overload

**The full size peaked at 57,200 durable creates/s** in one run; the goal is 250,000, and 0.1.0 reached 101,100. That
run and those above predate [backpressure](../docs/design/rpc.md#overload), which was measured only with 2,000 clients on 5
metadata machines of 6 cores and files of 512 bytes ([details](overload.md)):

| | 0.2.0 | 0.1.0 |
|---|---|---|
| Closed loop after its first 10 s, three runs: creates/s | 39,000 to 41,700 | 35,900 to 40,600 |
| Longest create in that period | **3.6 to 5.3 s** | 1.3 to 1.6 s |
| Open loop at 112,000/s | 40,000/s, without an election | |
| New clients start at 10,500/s, longest; the goal is 300 ms | **4.6 s** | 1.4 s |

At the peak the metadata machines are 80% busy. The load starts slowly because each new client needs its TLS handshakes
and about 17 requests to the shard of the new directories.
