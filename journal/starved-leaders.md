# Starved metadata nodes

## Problem

Every job visits every shard, so the slowest leader sets the pace. In a run of 2,000 jobs on 20 metadata machines, the hosts took 27% of the average machine's CPU time, and 42 to 61% of seven, the same
ones for 10 minutes. No node was excluded, and the median job took 16 s.

| Leaders | Taken by the host | Mean sync | Mean `Mutate` |
|---|---|---|---|
| Eleven | 1 to 27% | 0.4 to 1.2 ms | 13 to 21 ms |
| Three | 44 to 50% | 2.3 to 4.3 ms | 25 to 37 ms |
| Four that share their ten shards with the next row | 42 to 61% | 2.2 to 12.8 ms | 54 to 139 ms |
| One | 15% | 0.9 ms | **55 ms** |

The clients' latencies could not show that. They are compared only while most nodes have requests and the tier is not congested, a starved node announces congestion itself,
and a burst of 5 s is half over when they have been judged. Two simulator tests reproduce it: a starved leader of the only busy shard, and one during a reported overload.

## Options

| Question | Option | Result |
|---|---|---|
| What is measured | Run-queue statistics | Not built. They do not show a hypervisor |
| | The kernel's steal time | Not built. It misses CPU limits and other programs |
| | The lateness of the node's timers | Not built. They fire on the worker threads, so a hot shard delays them too |
| | **The lateness of a thread that only sleeps** | 50 wake-ups and two reports per second. It needs no load |
| | The disk's waits | Not built. Any quorum commits, and a slow disk [changed no latency](tail-latency.md#one-fault-after-another). Slow reads of a cold store are left to the clients' latencies |
| The limit | Four times the median node | The first version. If the syncs above stand for the delays, it finds two or three of the seven |
| | **Also twice the median, over 10 s** | By the same estimate, all seven |
| How many | One node in six, as for slow nodes | Too few |
| | **Two fifths, and a minority of each group** | No node leads over twice its share |
| | Weights per node | Not built. With two shards per node, there is little to weigh |
| What moves | Only leaderships | The first version. The last row above shows that it is not enough: the replica sets are four fixed sets of five nodes, and a healthy leader needs two followers |
| | Random replica sets | Not built. With a third of the nodes starved, a fifth of the groups would still have three of them |
| | **Also replicas, until each group has a healthy majority** | It costs a snapshot per moved replica, and another after the recovery |

The trial exclusion of a node with a p75 of 500 ms was removed, and then restored: it is the only rule that moves a hot shard off a slow link or disk.

## Results

Serial creates. A starved node is stopped for 60 to 80% of the time, in pauses of about 10 to 20 ms.

| Setup | Normal | Starved, before | After |
|---|---|---|---|
| Simulator, the leader of the only busy shard; median | 7.4 ms | 15.0 ms | 7.5 ms, from about 1.5 s on |
| Simulator, four of the shard's five replicas, among ten nodes; median | 7.4 ms | Not measured | 7.5 ms, and 103 ms at most on the way |
| Processes, one of five nodes; mean, one run each | 4.8 and 5.5 ms | 12.8 ms | 8.5 ms, with the exclusion during the measurement |
| Processes, four of ten nodes and 41 directories; mean, one run each | 6.6 and 5.4 ms | 13.6 ms | 5.4 ms |

The processes ran on one machine at a load average of 70, and **each run of the new build also excluded a healthy node**, with delays of 4 and 9 ms. We had expected the
threads of one machine to wait equally long. So nodes that share a machine now need 20 ms, and the last two rows no longer apply to them. The thresholds are not calibrated on the starved machines.

With that rule, and pauses of 24 to 120 ms on the leader of the only busy shard, no healthy node was excluded. Three alternating runs each, mean latency in ms:

| | Normal | The first 4 s | The next 4 s |
|---|---|---|---|
| Before | 5.3, 4.3, 8.1 | 79, 61, 87 | 70, 55, 72 |
| After | 4.7, 3.7, 6.4 | 10.6, 7.1, 10.5; the longest 407 | 4.9, 4.8, 6.1 |

## The stall after a failure

One metadata and two storage machines fell silent during a burst, and the longest append took 2.9 s. The failover was not the cause: both shards had leaders after 0.4 s, and the slowest append of
that second took 0.41 s. The stall began 3 s later, when the nodes were marked as down and the rebuild made its map versions. The most starved leader then took 1.7 s per request.
That it was busy sending maps is a guess. Mounts fetch no map from an excluded node.

## Leaders that kept moving

On 20 machines with busy hosts, the [full-size runs](full-size-0.6.0.md) had 10 to 30 exclusions per cluster, and up to 36 elections per round. Their logs show three causes.

| Cause | Evidence | Rule now |
|---|---|---|
| Some node always crosses twice the median | Four fifths of the exclusions had a delay under 3 ms | One exclusion or return per minute. Only 3 ms and three times the median (six times for 2.5 s) is urgent, or displaces another node |
| A freed slot went to a node that had been starved half a minute earlier | Exclusions at 0.1 to 0.4 ms | The node must be starved now |
| A new controller leader inherited the exclusions as ones for a latency | Six exclusions in the 26 s after they had all expired. Until then they filled the limit, which probably kept a machine that was starved on purpose in service | It inherits them as starved nodes, if they are more than a latency could have caused |

Higher ratios alone were rejected: the machine that was starved on purpose has 4 to 5 ms by calculation, and the median under load is about 1 ms. No ratio separates it safely from the others, and a rate limit bounds the cost of any noise.
The cost: seven moderately starved machines take seven minutes to lose their shards. The unit tests have a model of wandering starvation.
