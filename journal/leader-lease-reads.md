# Leader leases against ReadIndex

**Problem.** Every lookup that misses a client's cache must confirm that the shard's leader still leads.
ReadIndex pays one round trip to the followers for that. A lease pays nothing, but followers must
wait for its end before they replace a dead leader.

**Options.** Both are built and use the same heartbeats; `leader_lease_reads` selects one. The lease-based
mode of raft-rs was rejected without a measurement: it has no clock and trusts `tick`, so a leader that
resumes from a pause would answer stale reads. Here the lease is a deadline on the monotonic clock, and a
read without a valid one falls back to ReadIndex.

All real-time figures come from a 32-core VM that other builds kept at a load average of 70 to 100.
They are good for choosing, not for quoting. ReadIndex gains from that load, since no core has to wake up.

`measure_raft`, three hosts on loopback with TLS, three runs (1, 1 and 256 groups):

| `confirm_leadership` | Lease | ReadIndex |
|---|---|---|
| p50, 1 client | 80, 90, 80 ns | 59, 65, 43 us |
| CPU per read, 1 client, all nodes | 0.2 us | 100, 66, 45 us |
| Reads per second, 16 clients | 5.2M, 4.6M, 6.1M | 98k, 145k, 170k |
| Reads per second, 1,024 clients | 4.9M, 5.7M, 5.2M | 0.7M, 1.6M, 0.9M |

Time from the fault to the next committed write, simulated, 30 seeds:

| Leader | Lease, median / maximum | ReadIndex |
|---|---|---|
| Killed | 156 / 200 ms | 55 / 101 ms |
| Paused or cut off | 508 / 509 ms | 508 / 509 ms |

Longest stall of `stripefold bench run --clients 4 --workers 16 create` on a local cluster, alternating:

| Metadata node | Lease | ReadIndex |
|---|---|---|
| Killed | 180, 243, 244 ms | 171, 37, 131 ms |
| Paused | 542, 538, 568 ms | 612, 593, 77 ms |

In the runs with 37 and 77 ms the node probably led none of the four directories' shards. End-to-end
read latency was lost in the noise of the machine: medians ranged from 0.005 to 0.6 ms.

**First decision.** Leases were on until 0.5.0. They remove a round trip from every uncached lookup and cost about 100 ms
after a kill, which stays within half of the 500 ms target. The lease is as short as it can be: two
heartbeat intervals, so that it never lapses under a healthy leader. They add no new kind of assumption,
because client caches already depend on clock rates.

**Second decision.** Leases are off. The assumption was of a new kind after all: a client with stopped clocks misleads only itself,
but [a leader misleads every reader](bugs/leader-with-stopped-clock-served-old-data.md). The table has the median time of `open`, `read` and `close` of a
100-byte file that another mount has just created, for 300 files. It is from the release build of 0.5.0 with the setting changed,
alternately three times at a load average of 75, which makes the last row noisy. Creates did not differ beyond the noise.

| Round trip | Lease | ReadIndex |
|---|---|---|
| Loopback | 0.70, 0.82, 0.77 ms | 0.97, 1.13, 1.07 ms |
| 2 ms | 3.4, 11.6, 6.1 ms | 6.5, 5.7, 6.7 ms |

Each uncached query costs one more round trip between metadata nodes. The heartbeats that this adds were not measured on many machines.
A mount now wins that round trip back by [confirming the term itself](confirmed-reads.md).

**What was missed.** To check the tests, the rule that a bound follower refuses votes was removed. The
random fault search did not notice: the ordinary protection of a healthy leader hides the window
unless one follower wrongly suspects the leader while another campaigns. A directed test now builds that
case and fails with a stale read without the rule.
