# Rebuild, sweep and inventory on the storage node

## Problem

A node holds up to 100 million fragments, so no per-fragment state may live in memory or in the
controller, and any step can be interrupted by a crash or a second failure.

## Decisions

**Unconfirmed fragments.** A flag per index entry would rewrite every entry once. A cursor over the
log positions needs no write per fragment, and it covers rebuilt fragments with no special case. It
needs the second index key, position to fragment, which compaction and scrub use as well.

**The slot is part of the key.** With (group, stripe id) alone, a node that receives slot t of a group
whose slot s it held before would take its old fragment for the new one.

**Inventory by listing.** Under load, one digest per pair of slots would always differ by the writes in flight. So at first there was only
the listing, which the rebuild needs anyway. A start now compares [digests of ranges](storage-restart.md).

**Rate control.** A mean latency does not protect a p99: 25 writes of 1 MiB per second delay about 2% of
the syncs and hardly move the mean. The rate therefore follows the clients' p99
([details](#one-rate-for-the-cluster)). The floor counts restored bytes, so it
means the same for a copy and for a decode from k sources.

## Measurements

Release build, 8 storage nodes on one disk and 16 cores, 8 files of 256 MiB, two nodes killed. The time runs
from the first incomplete slot to health `ok`. The client load was one `stripefold bench run create --rate 2000`
of 4 KiB files on two mounts; each p99 comes from its timeline and covers at least 7,800 requests.

| `min_rebuild_rate` | Other load | Per survivor | Client p99 before, during | Ratio |
|---|---|---|---|---|
| 40 MiB | none | 35 MB/s | 22, 55 ms | 2.6 |
| 40 MiB | none | 37 MB/s | 20, 49 ms | 2.4 |
| 40 MiB | light | 32 MB/s | 29, 102 ms | 3.6 |
| 25 MiB | a test suite on 2 cores | 24, 27, 26 MB/s | 90, 94 ms; 55, 45 ms; 37, 55 ms; 49, 19 and 20 ms after | not comparable |
| 20 MiB | none | 21, 19, 20 MB/s | 16, 19 ms; 15, 27 ms; 17, 16 ms | 1.2, 1.7, 0.9 |
| 20 MiB | light | 20 MB/s | 28, 33 ms | 1.2 |
| 20 MiB | a test suite | 19 MB/s | 102, 123 ms | 1.2 |
| 12 MiB | a test suite, rising during the run | 11 MB/s | 37, 246 ms; 139 ms after | not comparable |

The rates follow the floor, so the floor and not the rate control decides the latency here. One disk carries the
rebuild traffic of six nodes. Earlier ratios of 1.3 to 1.8 at 40 MiB came from 750 requests on a loaded machine.

The default was 40 MiB for as long as a slow source held every rebuild below it. Once rebuilds hedged, a machine per
node gave a ratio of 3 too: the machines saturated at 21 MB/s, so the floor never throttled. These runs used commit `c087f1f`
without link-time optimization, and the method of [the later runs](scale-runs.md#rebuild):

| `min_rebuild_rate` | Rate, mean | Rate, first half | p99 before, during | Ratio |
|---|---|---|---|---|
| 40 MiB | 13.0 MB/s | 19 MB/s | 45, 132 ms | 2.9 |
| 40 MiB, a second node | 16.7 MB/s | 22 MB/s | 41, 127 ms | 3.1 |
| 16 MiB | 8.1 MB/s | 13 MB/s | 55, 103 ms | 1.9 |
| 12 MiB | 6.2 MB/s | 10 MB/s | 62, 57 ms | 0.9 |

A throttled rebuild averaged only 48 and 49% of its floor, because some survivors got two of the 25 slots and finished alone.
Next, a node with more incomplete slots than the mean restored up to twice as fast, with a default of 13 MiB. On other machines
of the same size, that raised the mean to 75, 80 and 85% of the floor. It did not help a receiver that lacked CPU time (57 and 31%).
The share counted slots, not bytes: in the slowest run that receiver had three times the mean number of bytes.

58,000 files of 2 KiB were rebuilt at 9,000 fragments/s per survivor without client load. 100 million fragments
are 250,000 per survivor on 400 nodes, so the fragment rate is no limit.

## Slow sources

A batch used k random sources and waited for the slowest. Now it takes the k with the lowest product of recent
latency and running pulls, and asks the spare ones for what is late. The limit of batches is per node (8)
instead of per slot (3), and the next page of the listing is fetched in advance.

Simulated, with links of 10 MB/s and 2.5 GiB of files; restored MB/s per survivor for two seeds. The slots that the
slow node itself receives are left out. The changes were measured only together.

| Slow source's link | 4+2 on 10 nodes, before | After | 8+3 on 20 nodes, before | After |
|---|---|---|---|---|
| None | 1.52, 1.47 | 1.50, 1.36 | 0.60, 0.58 | 0.59, 0.51 |
| 1/3 | 0.97, 0.85 | 1.09, 1.24 | 0.38, 0.28 | 0.56, 0.52 |
| 1/10 | Over 120 s | 0.83, 0.87 | Over 120 s | 0.53, 0.54 |

- Without a slow source the rate is up to 12% lower, probably because hedges use the receiver's full link.
- The first hedge delay was three times the mean latency of all pulls, and gained nothing at 1/3. That mean
  consists of the receiver's own queue. Twice the median within the batch needs no history; 1.5 times was
  slightly worse in the first row.
- A listing still waited for the slow source, behind abandoned pulls. With many short slots per node that limited
  the gain: 8 nodes with 3 MiB per slot reached 0.36 MB/s at 1/10.

## Slow receivers

At 13 MiB, one of four rebuilds on 20 machines met promise 5. The others gave 11.6 MB/s at 2.2 times the p99, and 7.8 and 4.2 MB/s with a
receiver that lost half of its CPU time and worked alone at the end. A receiver pulled 8 bytes per restored byte, so two large slots saturated it.

| Option | Result |
|---|---|
| The controller reassigns a slow receiver's slot | [Built later](slow-receivers.md). The new holder starts from zero, and the epoch changes again |
| Several slots per survivor, through more groups | Not built. 400 nodes are at the map's size limit, and more groups mean more fatal node combinations |
| A source decodes, and sends the result | Chosen. The traffic stays 7 + 1 bytes, and the work moves with each batch |

Simulated as above with 1.9 GiB of files, but until all slots are complete, in MB/s per survivor:

| Slow node's link | 4+2 on 14 nodes, before | After | 8+3 on 20 nodes, before | After |
|---|---|---|---|---|
| None | 1.30, 1.59 | 1.62, 1.69 | 0.71, 0.52 | 0.87, 0.91 |
| 1/3 | 1.04, 1.20 | 1.40, 1.48 | 0.36, 0.31 | 0.81, 0.76 |
| 1/10 | 0.21, 0.21 | 0.49, 0.72 | 0.05, 0.06 | 0.36, 0.42 |

The steps, for 8+3 at 1/10. The last column is 4+2 with a fifth of the data and without the slow node's own slots, which single batches decide.

| Step | All slots | Short rebuild; 0.87, 1.00 before |
|---|---|---|
| The fastest source decodes | 0.09, 0.08 | 0.28, 0.19 |
| Slow decoders refuse, and late ones are hedged at 3 times the median | 0.05, 0.19 | 0.50, 0.29 |
| A failed decoder is replaced by another, not by a local decode from all sources | 0.34, 0.35 | 0.50, 0.29 |
| A listing skips one late source | 0.35, 0.45 | 0.28, 0.19 |
| The skipped source remains a spare for pulls | 0.34, 0.42 | 0.53, 0.54 |
| Hedges at twice the median, but only when no batch waits | 0.36, 0.42 | 0.77, 0.79 |

Those were two seeds. Others gave as little as 0.19, because the slow node accepts two decodes before it knows its latency.
A trace showed that their receivers never hedged: one without any answer had no median, so nothing was late.

| Step | Seeds below 0.5 in the short rebuild | Lowest |
|---|---|---|
| As above | 6 of 14 | 0.19 |
| The median starts at 500 ms at most | 1 of 59 | 0.15: both calls of a batch had gone to the slow node |
| A batch never has two calls to one node | 0 of 60 | 0.54; the median is 0.95 |

## The rate control was blind

With remote decoding, shares by remaining bytes and a floor of 10 MiB, six rebuilds under creates gave 10.2 to 13.6 MB/s at 0.9 to 1.6 times
the p99. A seventh ran under cold reads, which we had never tried. Its rate rose to 24 MB/s and the p99 from 9.8 to 32 ms. One client machine also
lost a third of its CPU time in that run. The node timed only its own handling of a read, which takes microseconds from the page cache, and compared it with
a p99 that the preceding writes had set. Clients now report what they see, by class.

We also expected the bursts of 8 simultaneous responses to matter. These variants alternated every 4 s within one rebuild, at the floor:

| Unused time credited; limit of pulls and of serving, as multiples of the floor | Median of the p99 of each second |
|---|---|
| No rebuild | 11.5 ms |
| 20 ms; none, 2 | 14.9 ms |
| 2 ms; 2, 2 (chosen) | 13.1 ms |
| 1 ms; 1.3, 1.5 | 13.4 ms |

So the spacing gains about a tenth, and staying at the floor the rest.

## What limits 400 nodes

Four rebuilds on 400 nodes gave 1.5 to 3.1 MB/s per survivor. Each survivor had 6 to 12 MB to restore, about 1 s at the floor. The rest was fixed time: a node pauses
0.8 s between map updates, and its counter moves once per heartbeat. The simulator gives 2.3 MB/s for such a loss (four nodes, 2.3 GB in 16 KiB fragments) with free CPU time, before and
after the changes below. So those runs said nothing about a long rebuild. From 24 to 400 nodes a node is in as many groups as there are nodes: each survivor receives one slot and is a source of about ten.

The real limit was **uneven slots**. Groups never split, so a slot that was filled on 24 nodes is 16 times the mean after a growth to 400. Its receiver was limited to 4 times the floor,
and to twice the floor if the stripes had one data fragment. Simulated at a floor of 1 MiB, with client requests on every node and data only in the lost node's groups; mean rate as a share of the floor, one seed:

| Slots | Before | Share up to 16, corrected mean, shared syncs | And pulls limited by the group's k |
|---|---|---|---|
| 400 nodes, even, 6 s of data | 0.75 | 0.83 | |
| 400 nodes, six slots 16 times as large, k = 1 | 0.14 | | 0.84 |
| 48 nodes, exponential sizes | 0.75 | 0.90 | |
| 48 nodes, one slot 21 times as large, k = 8 | 0.25 | 0.76 | |
| The same, k = 1 | 0.13 | 0.14 | 0.91 |
| 24 nodes, exponential sizes, syncs of 50 ms, floor 10 MiB | 0.13 | 0.27 | |

The first row is due to the mean, which is half a heartbeat old, and to reservations that no longer keep an old rate. The last is due to restored batches that share a sync.
A slot still gets at most 2 to 3 MiB per sync. In the other rows 1 to 3 s are left, which is nothing in an hour. A slot above 16 times the mean still limits a rebuild.

On machines, at 8+3, with two machines destroyed 5 to 12 s apart. The data were streams and files of 2 KiB to 4 MiB, and the open loop created files of 2 KiB to 1 MiB. One run each:

| Storage machines | Floor | Rate | Duration | p99 before, during, after | Busy; stolen |
|---|---|---|---|---|---|
| 14 of 2 cores | 10 MiB | 12.3 MB/s | 42 s, with some rebalancing | 37, 188 ms | 66%; 13% |
| 13 of 2 cores, with the two fixes below | 9 MiB | 9.2 MB/s | 34 s | 41, 111, 98 ms | 65%; 8% |
| 30 of 4 cores | 9 MiB | 9.4 MB/s | 39 s | 70, 70, 55 ms | 34%; 4% |

The first run exceeded its floor while clients suffered. We found two causes in the code, and measured their fixes only together. The estimate of the normal p99 needed 3,500 requests to
fall after the saturating fill; three times a fast median now limits it. And a node that was excluded as slow had no clients, so it rebuilt without a limit. The default floor fell to 9 MiB, which is 54 minutes for 12 TB.

**Two cores remain a miss.** A restored MB costs about 115 ms of machine time, 39 of them in our process, so 8.4 MB/s take one of the two cores and the goal of 25 MB/s needs three cores for itself.
The profile is flat: the tunnel and its kernel workers have 43% of the busy samples, and TLS, checksums and decoding 8%. A node sent 8.1 bytes per restored byte, so hedges waste nothing.

We expected shorter responses to shorten the queues, and pulled fragments in parts. The variants alternated every 4 s within the second run. The p99 was 123 ms with whole fragments, 102 ms with 264 KiB and 111 ms
with 132 KiB, but the medians of the seconds' p99 were 92, 94 and 104 ms. That was removed again.

In the third run the longest create took 786 and 590 ms when the machines were destroyed, against a goal of 100 ms more than normal. That was not traced.

## Figures of 0.2.0 and 0.4.0

In the first two rows (one run each), a second machine was destroyed during the rebuild, under an open loop of creates of 2 KiB to 1 MiB.

| Storage nodes | Duration | MB/s per survivor | p99 |
|---|---|---|---|
| 30 on 4 cores each | 39 s | 9.4, or 12 TB on 400 nodes in 54 min (**extrapolated**) | 1.0 to 1.3 times; longest create 786 ms |
| 13 on 2 cores each, 65% busy | 34 s | 9.2 | **2.7 times** |
| 400; four losses | 3 to 5 s, mostly fixed delays | **1.5 to 3.1** | **950** and 180 ms in two of them |
| 20 on one machine; three runs | 24 s | 9.6 to 9.8 | 1.2 to 1.5 times 9 to 10 ms; longest create 43 ms |

Only the last row is from 0.4.0. It used the `dev` profile on an otherwise idle 32-core AMD EPYC, with 24 GiB of files on
**tmpfs and loopback**, so it shows no contention for disks or links. With `node_out_timeout = "5s"`, a second node was killed
3 s into the rebuild. The duration runs from the first rebuilt byte to the last. The load was
`stripefold bench run create --clients 4 --workers 64 --rate 400 --file-size 2KiB --max-file-size 1MiB`. A trial with 4 GiB
on 16 nodes, on a shared machine at a load average of 30, gave **4.3 MB/s** over 16 s.

## One rate for the cluster

Measured in the [unlanded tree](unlanded-work.md), and ported from there.

Rebuilds stayed at the floor while the p99 did not move. Each node limited its estimate of the normal p99 to three medians, so an ordinary tail counted as congestion. A node also
had only tens of samples per second, and one without clients for 500 ms rebuilt without a limit, at the cost of other nodes' clients. Heartbeats now carry histograms, and the controller sets one rate.

All runs below are at 8+3 on virtual machines, under an open loop of creates of 2 KiB to 1 MiB on real mounts. A second node falls silent during the rebuild. One run each:

| Survivors | Controller | MB/s per survivor | p99 before, during |
|---|---|---|---|
| 12 of 4 cores | Target 1.8 for writes, undamped | 12.8; 24 to 27 for 4 s | 55, 74 ms; 49 to 57 ms in those seconds |
| 12 of 4 cores, other machines | Target 2, square root (chosen) | 13.9; at most 19 | 51, 61 ms |
| 26 with 2 cores each | As in the first row | 10.4 | 45, 57 ms |
| 13, most of 4 cores; files of 4 to 64 KiB, three losses | As in the first row | 9 to 15 in each full second, but only 0.3 GB per lost node | 59, 55 ms |

**The goal of 25 MB/s is missed.** The first run shows that 4 cores can do it. Its tail then rose, and stayed high at the floor, for a reason that we did not find.
The controller is also conservative: it sees fragment writes, whose p99 doubles while that of a create grows by a fifth. A higher target would not be safe for an `fsync`, which is one write and one commit.

## A window of pulls

Measured in the [unlanded tree](unlanded-work.md), and ported from there.

We suspected shared syncs, but a client's write spent 3 ms in the node, against 1 ms without a rebuild. The delay is in the network queues. A node that cannot reach its rate
had up to 14 pulls of 512 KiB in flight. These variants alternated every 4 s within a rebuild, for 6 to 12 s each:

| Variant | 1 core, saturated | 2 cores, at the floor; two rebuilds | 2 cores, saturated |
|---|---|---|---|
| No rebuild | 43 ms | 51; 37 ms | 37 ms |
| A source decodes, no window | 188 ms | 9.5 MB/s, 59; 70 ms | |
| The receiver decodes if it can, as in the rows below | 213 ms | 9.4 MB/s, 61; 61 ms | |
| With a read buffer below TLS | 6.8 MB/s, 229 ms | 9.5 MB/s, 59 ms | |
| Window of 1 | 4.6 MB/s, 82 ms | 6.5 MB/s, 45; 49 ms | |
| Window of 2 | 6.0 MB/s, 102 ms | 9.5 MB/s, 59; 49 ms | |
| Window of 3 (chosen) | 6.3 MB/s, 139 ms | 9.5 MB/s, 59 ms | 12.1 MB/s, 70 ms |
| Partial sums | 188 ms | 9.3 MB/s, 94 ms | 11.9 MB/s, 147 ms |

So the window matters only at saturation. Decoding at the receiver and the buffer gained nothing, and were removed. So was a hedge at three times the median of all pulls, which
lost 15% with a slow node in the simulator. One core moved 72 MB/s each way with plain TCP, which allows 9.0 MB/s at most.

**Busy nodes of 2 cores are still a miss.** On 13 of them, 70 to 75% busy, both versions restored 9.3 to 9.6 MB/s. A client machine lost up to 23% of its CPU time, which spoiled the normal p99 of the new version:

| Creates/s | 0.2.0: p99 before, during | Now |
|---|---|---|
| 450 | 61, 262 ms | 279, 156 ms; 2.6 times the 61 ms |
| 750 | 139, 442 ms | 295, 524 ms |

With 400 nodes on 12 machines that were 96% busy, sources read 15 to 19 bytes per restored byte. A pull failed as soon as its peer left a ping unanswered for 500 ms, and
the batch was then pulled from all sources. A call now waits 4 s, or until the peer is down. That gave 8.6 bytes, and the rebuild ended after about 33 s, whereas half of the
groups had been incomplete after 42 s. The p99 was 1.1 and 1.4 s instead of 65 ms, because the floors and windows of 33 nodes on one machine add up.

## 400 nodes

Measured in the [unlanded tree](unlanded-work.md), and ported from there.

Two runs had the load and machine sizes of that tree's `docs/scale.md`, on different machines.

| | MB/s per survivor | p99 before; during the rebuild |
|---|---|---|
| First run | 8.4 | 147; 1,638 ms |
| With sweep offsets and one stripe query at a time per shard | 7.8 | 127; 139 ms |

In the first run, a metadata node lost its leaderships. The first guesses were a stalled log write and the controller's work for 400 nodes. But that node's
user time had tripled in that second, the burst followed one shard to its next two leaders, and another had come exactly 60 s earlier. That is the period of
the sweep for orphaned fragments. The storage nodes had started together, so all of them asked for the states of a minute's stripes at once, and the leader
ran every query in its own thread. The two changes were measured only together. Afterwards no metadata node used over 1.3 cores of user time in any second, against 3.1.

The second run misses the promised rate although the p99 of whole creates rose by only 10%. The rate control sees only storage requests, whose p99 rose
more, so it stayed near `min_rebuild_rate`. A higher minimum was not measured.

## A minute on 400 nodes

**Question.** Do 400 nodes sustain 8.4 MB/s per survivor for a minute, from their disks, under client load and through a second loss, at under twice the normal p99?
One machine cannot answer it: the sources alone move 27 GB/s, which costs about one core per node on these virtual machines. So the smallest cluster has 800 cores for storage.

A minute needs 200 GB of lost data, and a machine holds about 15 GB. So each loss is a part of a rack, and a survivor receives dozens of short slots instead of one long one.
[docs/scale.md](../docs/scale.md#rebuild) has the load. **The answer on these machines is no.** One run each, with `node_out_timeout` at 5 s:

| Nodes | Code and settings | Lost; duration | MB/s per survivor | p99 of creates; of reads, before and during |
|---|---|---|---|---|
| 48 | Floor 9 MiB, 8 batches, window 3 | 31 GB; 90 s | 7.7 | 111, 94 ms; 47, 32 ms |
| 48 | Six variants of those limits, alternating every 7 s | 38 GB; 98 s | 8.8 | 90, 103 ms; 33, 31 ms |
| 400 | Floor 10 MiB, 16 batches, window 4; disks reported as 95% full | 230 GB; ended after 140 s | 2.7 | 18 to 30 s, 44 to 57 s; not recorded |
| 400 | The same with `storage_capacity`, and `garbage_retention` at 30 min | 268 GB; 121 s | 6.3; 7.6 for the first 99.6% | 2.2, 1.8 s; 51, 165 ms |

**48 nodes.** We expected the window or the decoders to be the limit. Timers showed that a batch waited 250 to 470 ms for the pacer, and 40 to 110 ms for its decoder. But with 12 racks, a
group that had lost two slots had only the halves of those two racks left. Five receivers got four to five times the mean, reached 35 to 50 MB/s with 8 batches, and the others kept to their smaller shares.
So the cluster reached 81% of its floor. The floor, the batches and the window were raised together, and the variants were too short to separate their gains.

**400 nodes, first run.** The virtual disks report 252 GB, of which 24 are free. So the fill took all but about 20 nodes over the 95% from which a node receives no slot, and those 20 received nearly everything.
Creates took tens of seconds even before the first loss. That began 60 s after the fill's start, when the sweeps first asked the shards about its 4 million fragments, but we did not prove that cause.

**400 nodes, second run.** The rate stayed at 8.2 to 8.8 MB/s, which is 81% of the floor again. The median machine was 53% busy, but a tenth lost over 27% of their CPU time to their hosts, one read from its disk in 32 ms, and two
disks hung for 10 s. The last 114 slots, with 1.2 GB, took 22 s; the logs do not show why. The creates' p99 of 2 s without any fault was not traced either. There was no third run.

### What the logs of those runs show

**The stall was not the sweeps.** While creates took 20 s, the metadata machines spent 0.1 to 0.3 cores in user mode, and the storage machines were nearly idle. All generators had the same rate in each second, so they shared one bottleneck.
One metadata machine got 0.7 of its 8 cores from its host. In the second in which the controller excluded it, 82 s into the load, the rate tripled; it fell again after the machine had got two shards back.
The load was in few shards, so the controller had taken a starved leader for a hot shard. On one machine, a leader that was stopped for 45 of every 50 ms gave a median of 1.5 s at 400 creates/s, and was not excluded within 45 s.
A sweep of 35,000 files on 22 nodes did not change the latency there.

Sweeps do add to such a node's load. At 42,000 creates/s a healthy leader answered 30 `GetStripeStates` per second, with no visible effect on its mutations. A starved one answered 74, with a mean latency of 1.3 s.
A limit of one such query per shard is not built.

**The p99 of 2.2 s was the start of the load.** In the generator that we examined, the longest create took 0.5 to 2.1 s in each of the first five seconds, with new sessions, connections and directories, and 0.1 to 0.5 s afterwards.

**The last 114 slots were on one disk.** It was 100% busy for 44 s at 0 to 8 MB/s, and its two nodes reported it as hung for 2 s. It then wrote 1.0 GB in 16 s, while the other machines had finished. Only a reassignment of a slow receiver's slots would shorten that.

## An idle machine

[docs/scale.md](../docs/scale.md#without-disk-limits) has the figures. We had blamed a rate of 9.5 MB/s on a lack of CPU time, but the rate stays at the floor on 32 idle cores too. The controller's target for reads is 1.5 times their p99, and the benchmark
sees 1.4 times at the floor, although its times include up to 2 ms of its own timer. So the control has no room to raise the rate. But the p99 is nearly flat above the floor: 2.5 times the rate gave 1.55 times.

So the target for reads is now a fifth above their p99 at the floor, between 1.5 and 1.8 times the normal one. Three runs on tmpfs with the first version gave 11.5, 10.7 and 10.7 MB/s from 10% to 90%,
at 1.29, 1.35 and 3.8 times the p99 of reads. The host took CPU time during the third, whose p99 had tripled before the rebuild began.

**That gained almost nothing**, and the controller's samples show why. It sees a fragment read's p99 rise from 1.1 or 1.3 ms to 2.0 ms at the floor, which is 1.5 to 1.8 times. The benchmark's 1.3 includes its timer.
The first version also took its reference from the first window alone, which covers only a part of the rebuild. It now uses all windows within one step of the floor.
Three more runs then gave 13.0, 11.1 and 11.7 MB/s, tail included, at 1.24, 1.17 and 1.28 times the p99 of reads and at most 1.14 times that of creates. The floor is 10.5, and the old control was not run beside them.
**The goal of 25 MB/s is still missed**, because the p99 that the controller sees is at its limit of 1.8 times.

The nodes return the controller's reference values with their heartbeats, so an election no longer ends the control. Replicating them would have cost a log entry per second.

## The scrub beside clients

A scrub of 12 TB reads 20 MB/s from the device. A script read that much with `O_DIRECT` from a virtual SSD of a busy machine, beside cold reads of 4 KiB. Their p99 in three alternating runs:

| No scrub | Transfers of 3 MiB | Of 512 KiB (chosen, except on hard disks) |
|---|---|---|
| 0.20, 0.24, 0.57 ms | 1.53, 1.88, 0.61 ms | 0.51, 0.84, 0.40 ms |

The other verifications were only read, not measured. They run after a start, a rollback or damage, and after a listing that has missed a holder.

## A slow receiver that decodes

`slow_receiver_does_not_limit_a_rebuild` failed on 4 of 21 seeds. A trace showed that the slow node spent 6 of its 8 s decoding for others. It took two batches before it knew its latency. Later, each `Busy` of a
healthy decoder had raised the batch's limit by a whole multiple, until the slow node qualified. In MB/s per survivor; the test needs 0.476:

| Step | Seeds | Mean | Lowest |
|---|---|---|---|
| Before | 21 | 0.54 | 0.44 |
| The limit doubles only every 8 attempts | 12 | 0.60 | 0.50 |
| With 16 batches instead of 8 | 12 | 0.60 | 0.46 |
| A node multiplies its latency by its share of the remaining bytes | 23 | 0.62 | 0.48 |
| A node's first decode runs alone; removed again | 24 | 0.57 | 0.44 |

The 400 nodes ran without the last two steps. A wider search then failed 3 of 60 seeds, with as little as 0.40. In that one, the slow node refused within 40 ms, so it looked fastest and got many of a batch's
attempts. Those raised the limit to 10 s within 2 s, and it accepted. A batch now asks the nodes that have refused it least often:

| Step | Failed seeds of about 60 | Mean | Lowest |
|---|---|---|---|
| Before | 3 | 0.59 | 0.40 |
| **Refusals decide before latencies** | 1 | 0.61 | 0.46 |
| That, and the limit doubles every 12 attempts | 1 | 0.60 | 0.46 |

In the remaining seed, the slow node completes its own two slots 2 s after all others.

## Mistakes

- The first scheduler ran retried slots last, so that a failing slot could not interrupt others. But
  the first attempt often ends with a few stripes still in flight, which sent the most damaged group to
  the end of the queue. Retries now keep their priority and get two extra tasks instead of interrupting.
- "Incomplete and without previous holders" was taken to mean "has lost fragments". A rollback in the
  middle of a move has both, so the map now says it explicitly.
- Damaged fjall files were expected to give checksum errors. Damaging each file of a real index showed
  `EEXIST` for a missing version file and `EINVAL` for a flipped bit, and the node refused to start
  instead of rebuilding the index. Now every error that the environment cannot explain counts as damage.
- The test with 20,000 stripes in flight paused all storage nodes and counted nothing. A client stops sending to
  silent nodes, so its writes waited unsent. With paused metadata nodes and an asserted count, it found a race: after
  a lapsed lease term, a commit failed with `EIO` if another call had just cleared the leader hint.

## Partial sums and repair-efficient codes

Neither is in the product. `experiments/partial-sums.patch` is the prototype that [was measured](#a-window-of-pulls). On 19 survivors with one core each, at 8+3, a rebuild restored 6.0 MB/s per node at 94% CPU, or 157 ms per MB. Our own user time, with
decoding, checksums and TLS, was 17 ms of that. Plain TCP among the same machines moved 103 MB/s in each direction, or 9.7 ms per MB.

So 8 transferred bytes and our own time predict 95 ms, or 10.5 MB/s. The model is optimistic by a factor of 1.7; the rest is probably the disk, hedges and smaller packets.
The lower gain below assumes that only the plain transfers shrink, and the upper one that everything does.

| Scheme | Bytes moved per restored byte | Modelled gain | Cost |
|---|---|---|---|
| Partial sums along the sources | 8 | None | A chain of 8 nodes waits for its slowest |
| Piggybacked Reed-Solomon | 6.5 | 1.1 to 1.2 times | A second codec |
| Local parities, 8+2+2 | 4.7 | 1.3 to 1.7 times | 9% more disks |
| Clay code with 10 sources | 3.3 | 1.4 to 2.4 times | 81 pieces per fragment, and no spare source to hedge to |

Partial sums relieve one receiver. But every survivor is a source and a decoder already, so each link carries 8 bytes per restored byte either way.
A code pays only where the network is the limit. The goal of 25 MB/s needs 1.6 Gbit/s per node, a sixth of a 10 Gbit/s link, and a stripe with one data fragment
is simply copied. With 1 Gbit/s per node the limit is about 15 MB/s, and a Clay code would be the next step.

## Simulated at full size

400 simulated nodes finish within 1.5 s of the time that `min_rebuild_rate` implies, even with slots of 16 times the usual size.

## Reasons for smaller rules

- The union of a group's listings may miss m slots, because a committed stripe occupies more than m.
- A stripe with too few fragments is skipped only if it is unreferenced. Otherwise its slot stays incomplete.
