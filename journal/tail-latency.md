# Failovers and slow nodes with many clients

Current figures: [docs/scale.md](../docs/scale.md). Each figure here is one run on VMs.

## The time after an election

2,000 clients made 9,600 creates/s on 8 metadata nodes, with temporary log lines for each step of an election and each attempt of a slow call.
The simulator charges nothing for packets, so it could not show this.

| Milliseconds after a SIGKILL | First shard | Second shard |
|---|---|---|
| First campaign | 187 | 181, refused for its shorter log; the next at 236 |
| Elected | 217 | 270 |
| Serving | 245 | 319 |
| State copied for the executor | 263 | 327 |
| First commit | 294 | 410 |

The longest create took 901 ms. We had suspected the copy, which took 2 to 20 ms. But up to 800 ms after the kill, mutations of the new leader's *other*
shard still took 370 ms in one attempt. The whole machine was queueing: each client sent `FindLeader` to four replicas, and then renewals and polls for each moved shard.
A planned transfer committed again after 66 to 209 ms, and stalled clients for 600.

| Change | Why |
|---|---|
| Followers announce their logs while they wait for the lease to end | The first candidate lost in three of four traced elections. Letting every follower with a longer log campaign at once would split votes |
| A pre-vote that arrives early is held | The voters' leases end at different times |
| `election_timeout` 350 instead of 500 ms | 500 ms left no room for the election within 600. Idle heartbeats cost 43% more |
| Renewals keep their schedule; only sessions with leases poll | Removes the burst. A client without leases can lose up to 260 ms once, by finding a silent leader itself |
| No early replies for single calls to a shard with many sessions | `WaitForAcknowledgement` was 76,700 of 139,000 requests/s |

They were measured only together: 901 to 277 ms for a kill, 1,016 to 507 ms for a pause, and 592 to 147 ms for the rebalancing. The killed node's return still
took 432 ms (604 before); it had been declared out and received snapshots.

### A livelock that the simulator could not find

A pre-vote of the former leader ends a follower's contact "now". The code read the clock twice, so the follower still counted as bound, held the request, and its
timer replayed it without end. The simulator's clock stands still within a poll. On 1,000 machines a shard had no leader for 36 s with all five nodes alive, two nodes
spun and fell silent, and 392 of 586 compiles failed with `EIO`. The time is now passed in. Its regression test uses a clock that advances at each reading.

One mount's first timeouts began before that shard lost its leader, while hot storage nodes missed heartbeats and the network reported missing links. We did not
find their cause. The second attempt spread the starts over 30 s, so it does not show that this is fixed.

## Slow nodes

The controller compared the leaders' own commit latencies. That saw no packet loss (p99 140 to 220 ms instead of 90, longest 1.7 s, for all 8 s of the fault), left a delay of 80 ms in place for its 6 s,
and knew nothing of storage nodes.

| Option | Result |
|---|---|
| Each client judges by itself | Not built. One of 2,000 clients sends a node about two requests per second |
| Samples travel in renewals | Not built. They come every 1.25 s and go to the slow node |
| Clients report to the controller, which paces them | Chosen. On VMs, 0.8 s from a delay to the exclusion, and 1.2 s to the new leaders |

Simulated, with 40 mounts and 250 creates/s (`tail_latency.rs`), the normal p99 is 22 ms. With 10% retransmissions or 80 ms of delay on a metadata node it is 296 to 410 ms for 2 s, then 18 to 21 ms.
A slow metadata disk changes nothing, since any quorum commits. A hedge cancels its slow request, so late fragment requests are reported with an estimate.

At the start of a storm, the exclusion followed the one hot shard from node to node. It now needs samples of most of the tier.
At full size the limit of four exclusions was often used up by machines that were slow by themselves: a node with packet loss was not excluded in one run, and after 1.2 s in the other.

### One fault after another

1,000 clients made 800 creates/s of 2 to 256 KiB on 5 metadata machines of 2 cores. Each fault lasted 7 s on another node. The cells have the range of each second's p99 in ms, from 2 s after the fault's start.
Without a fault that is 50 to 120, with single seconds of up to 230. The first two runs had 14 storage machines of 2 cores, and the third had 8 of 4 cores.

| Fault | Before | Old exclusions can be replaced | And only after 10 s |
|---|---|---|---|
| Metadata, 10% loss | 74 to 111 | 90 to **459** | 51 to 86 |
| Metadata, 80 ms | **360 to 557** | 78 to 111 | 47 to 98 |
| Metadata, 50 disk operations/s | 53 to 70 | 61 to 82 | |
| Metadata, 8 busy loops at nice -5 | | **1,442 to 3,277** | **1,180** in the third second, then 49 to 74 |
| Storage, 10% loss | 66 to 123 | 70 to 90 | 70 to 98 |
| Storage, 80 ms | 90 to 119 | 66 to 102 | 45 to 123 |
| Storage, 50 disk operations/s | **139 to 213** | 66 to 78 | 47 to 82 |
| Storage, busy loops | | 74 to 180 | |

The worst fault was the limit: a node that had recovered kept the only exclusion for a minute, unless the next one was twice as slow. The recorded latency now halves every twelfth of the exclusion.
With a twenty-fourth and no minimum age, that made the busy loops worse. Their node's transfers timed out, one follower won all three elections, was overloaded and excluded, and the shards returned to the first node.

The busy loops still take 3 s instead of 2: 0.8 s to the exclusion, 1.1 s until the last transfer, and the backlog. The first needs three periods of 250 ms. The second runs on the node without CPU time;
a transfer that the successor starts would need one leader lease, 140 ms, and was not built. We also sent `TimeoutNow` when a transfer timed out, and removed that again:
none timed out in the third run, and with a simulated slow target the old leader won the election anyway.

### A node's return

There are two stalls. At the transfer, a client that has no connection to the restarted node needs a handshake, so clients now connect to a preferred leader in advance. The longest create there took 180 ms before (one run), and 119 and 119 ms after.

The larger stall comes within 1.5 s of the restart, seconds before the transfer: 328 ms before, and 295 and 311 ms after. **It is not fixed.** We suspected the log's catch-up, but that was only 4 to 8 MB per leader.
In that second the leaders are 70 to 85% busy, start to compare the replicas, and each client machine spends half a core more, probably on handshakes. Samples of one second cannot separate these.

## A congestion collapse

At 50,000 creates/s on 24 nodes, the tier had 16 to 82 elections per 10 s, and one shard went through 46 terms in 50 s. Mutations timed out. Three loops fed each other:

| Loop | Damping |
|---|---|
| Searching clients probed up to 100 times per second each, and Raft shares the machine's packet queue | The interval grows by half per probe, up to 500 ms |
| A heartbeat that queued for 350 ms caused an election | Each lost contact doubles the timeout for 10 s |
| An excluded node's shards raised two others' load by half, and those were excluded next | No further exclusion of a node with extra load, 3 s between exclusions, and one node in six instead of four |

Afterwards a saturating closed loop had 11 elections per 10 s and no error, but stalls of 14 s. That is another load, so the gain is not established.
The peak of 57,200/s is well below the earlier 101,100/s. We do not know how much of that is due to these machines, the shorter timeout, the exclusions or other changes.
Not tried: more shards per node, so that a failover adds less than half; admission control per node; fewer renewals (38,000/s); no exclusions in a saturated tier.

## The start of a storm

The four new directories share their parent's shard. For 3 s it got 13 `GetInodes`, 5 `AcquireLeases` and 3 `Lookup` per new client, and then came 32,000 `OpenSession`.
Concurrent creates now wait for the directory's lease instead of each reading its inode. The longest create went from 7.2, 7.7 and 9.4 s to 6.0 s, at a 13% lower rate, so the gain is uncertain.
2,000 clients with even three requests each exceed 300 ms on one such machine. Followers would have to answer.

## Mistakes in the method

- The client machines' results of both full-size runs were too large for one download, and we released the machines before checking. One generator's first run survived.
  A second peak run, one with files of 512 bytes and the idle p99 of that cluster were lost too. The idle p99 is from 242 creates of one client on the preceding cluster.
- The first run's metadata node with a delay had been excluded already, so that fault shows nothing.
- Rehearsals had no leader that stepped down, which is what exposed the livelock.

## Starved leaders

The brief's whole load on 2,000 mounts stalled twice, for 14 and over 20 s. Each time one leader's host took 56 to 61% of its CPU time, and the rules that
protect hot nodes protected it too.

| Stall | Mean `Mutate` | Why the node stayed | Change |
|---|---|---|---|
| It had taken over a third shard | 282 ms; 17, 32 and 59 ms on the other nodes with three | Its extra load, or the congestion of others; the log does not tell which. The controller instead ended the previous exclusion, and paused for 60 s | Load explains a latency only if no other node answers as many requests in time |
| It led one of two hot shards | 842 ms; 319 ms on the other | The same branch, and no peer was fast | After 3 s with a p75 of 500 ms, the node is excluded as a trial, at most one per 30 s |

Unit tests replay both shapes. The gain on machines is not measured. A node's own report of its stolen CPU time would decide the second case without a trial, but
covers only that one cause. [Such a report](starved-leaders.md) has since replaced the trial.
