# What stopped the cluster from scaling

Setup and figures: [scale-runs.md](scale-runs.md). Each figure here is one run on VMs whose
speed varies, so only large differences mean anything.

## Handshakes

16 KiB creates from 2,000 new clients with 4 workers each, on 400 storage nodes:

| Version | Creates/s in the first 12 s | Client CPU | Sockets per storage machine |
|---|---|---|---|
| P-384 certificates, a random group per stripe | 12,600 | 98% | 4,100, rising |
| P-256 certificates | 24,200 | 96% | 7,100, rising |
| And about 512 short stripes per group | 68,000 | 68% | 400 |

The last row also has the other fixes of this page, except those for revocations; none of them is on the
path of a small create, apart from the hedge margin.

We expected connection memory to be the problem with 800,000 pairs of client and node. It was CPU: nearly
every fragment needed a handshake, which took so long that the client hedged to further new nodes.
`perf` showed 70% of a client's time in P-384 arithmetic. Nobody had chosen that curve: it is the default
of `rcgen`, and `ring` has assembly only for P-256.

A fixed set of 4 nodes per client would need even fewer connections, but by calculation the busiest node
would get 1.7 times the mean load, against 1.4 with a whole group. Reads still reach every node.

## Hedges on a saturated network

80 streams on 100 nodes stored 2.0 times the bytes that the code needs, and read each byte twice. With
4+2 on 20 nodes the useful rate fell to nearly zero for 10 s at a time while the links stayed full. The
[hedging policy](hedging.md) assumed that an overloaded node still answers a probe. Behind a full link it
does not, and hedges for silence have no budget.

A longer fixed delay would break the 100 ms limit for a paused node. So false alarms now raise a margin
that decays. Stored bytes fell to 1.3 times (measured on 400 nodes), and 100 nodes read 3,150 instead of
2,430 MiB/s. Writes did not get faster (1,630 against 1,810 MiB/s, with shorter streams). A run
of 54 s still sent 1.3 times its bytes, so the rest is not a start-up effect. [hedging.md](hedging.md#saturated-links) has the cause.

## Listings of split directories

A client fetched a whole partition at its first miss. 500 clients that each read 0.2% of the files
therefore each fetched all of them. With a threshold of 64 misses, cold reads rose from 27,600 to 60,100
per second, and their p99 fell from 583 to 90 ms. The later build also had unrelated threading changes.

## Dead lease holders

After all 2,000 clients were killed and restarted, the metadata tier was unavailable for most of 30 s:
about 70 elections, and errors in 3,617 of 16,000 workers. The revocations of a dead client stay until its
session expires, and every lookup and mutation on that directory walked all 2,000 of them, taking two
locks for each. That blocked the threads that also answer Raft heartbeats.

Taking the locks once per walk leaves the walk itself; we did not repeat the restart with that version.
With one cursor per lease key, shared by all requests, the same test had no election and no error. The
second run was on a new cluster, and the first on one that had just lost and regained a metadata node.

## Where a create's CPU time goes

Per create at full size, in microseconds of machine time; the rest of each total is mostly the tunnel and stolen time. The profiles are from small clusters.

| Role | Total | Stripefold's processes | Packets sent | Largest items in a profile |
|---|---|---|---|---|
| Metadata | 1,110 | 620 | 3.9 | Applying entries, 35 to 50%: store misses, the overlay, allocation |
| Storage | 2,230 | 980 | 4.6 | First touch of page cache memory in a VM, 30% |
| Client | 1,890 | 830 | 11.8 | Socket writes, 27% |

We expected a hot spot in user code. The profiles are flat, so we went for messages and wake-ups. The rise from 86,100 to 101,100
creates/s came with 16% more cores, so the rate per core is unchanged; before the slow node below appeared it was 112,100/s.

| Change | Measured by itself |
|---|---|
| No probe of a storage node before the expected latency | Probes per create fell from 1.3 to 0.2 (on a larger cluster), beside 4 fragment writes |
| `--threads 1` for storage nodes and clients and 2 for metadata nodes, on machines with 2 to 4 cores | 9,100 to 10,500 creates/s |
| The shards of one leader have the same followers; 12 nodes | 0.39 to 0.31 Raft requests per mutation; 7% more mutations before a fault |
| 2 Raft requests in flight per peer instead of 4 | 43% fewer requests, but no more mutations. Kept for its [CPU time](small-file-latency.md#changes) |

Renewals are 0.37 requests per create and most of the idle traffic. A session without leases would not need them so often; that was not tried.

## Failover with many clients

We expected the 10 ms probes of waiting clients to delay the election. With 700 clients it still took only 260 ms. Followers now hold a request
until the election ends, which cut a waiting call's bytes in the simulator from 4,176 to 1,171, and refused requests on VMs by about 30%.
The stalls did not measurably shrink. The first version waited on a `watch` channel, whose random wake order broke the replay of seeds.

The longest stalls, of 2 s, came seconds later, when the restarted node took its shards back. It did so once its log was complete, probably with much
of it unapplied. Heartbeat answers now carry the apply backlog. The longest operation around the return was then 387 ms, but on larger machines.

## A slow leader

One of 24 metadata machines lost 45% of its CPU time to its host, and all workers queued at its two shards. To reproduce that, busy loops ran on
one of 8 nodes with 8 cores, under 500 clients that created inline files.

| Version | Creates/s and p99 with the slow node | Without it |
|---|---|---|
| 8 busy loops; applier = group id modulo 8 | 42,700, 705 ms; 46,500, 692 ms | |
| 12 appliers, assigned in turn | 48,600, 512 ms; 51,400, 522 ms | |
| The same, with 16 busy loops and twice the workers | 47,700, 1,854 ms; 53,300, 1,242 ms | 82,000, 279 ms; 84,100, 245 ms |
| And the leader hands over at 512 committed, unapplied entries | 54,100, 1,468 ms | 82,100, 208 ms |
| Or at 512 proposed, unapplied entries | 70,300, 734 ms | 79,000, 405 ms |

The shared applier was our own doing: with equal followers, a leader's shards are 24 apart, a multiple of 8. Neither handover was kept. The first
fired only after 13 and 26 s, because the queue is before the commit. The second also fired on a uniformly saturated tier, dozens of times in 30 s,
and cost 11% of the unlinks. A leader cannot tell from its own queue that it is slower than others. So the controller now compares the leaders'
commit latencies and changes the preferred leader ([figures](scale-runs.md#a-slow-metadata-node)). Its first rule was too cautious:

| Rule | What happened |
|---|---|
| Three consecutive seconds at 5 times the median | It fired 25 s late. The node kept losing elections and regaining its shards, and each gap reset the count |
| At least 50 ms | It ignored a simulated node at 18 ms among others at 1 ms |
| One exclusion per eight nodes | A machine that was slow by itself used it up, and the node with the busy loops kept its shards |

On a saturated tier of 5 nodes on one busy machine, the exclusion gained nothing in a closed loop (19,800 against 20,800 creates/s just before it): the
nodes with a third shard become the limit. It helps where the others have spare capacity.

The same runs showed two older faults. Both shards of a killed leader went to one follower, because their ids differ by the node count and so gave
the same order of candidates. That follower kept them until `node_out_timeout`. And nodes that stopped together passed each leadership around for up to
150 terms, which a limit of four terms ends.

A different order of candidates per shard spread the two shards in only one of three kills. We think that the follower with the longest log wins whatever the order.
The controller's new preferred leaders spread them 6 s later, at the cost of a second stall.

## The start of a storm

Splitting a hot directory at 4,096 creates per second instead of 256 helps a few mounts. In the first run after that change the slow start of 500 clients
lasted 3 s instead of 1 s, and 2,000 clients stalled for 4 to 10 s. Both had the slow node, but 1,000 clients without it also took 3 s.
So a directory now splits at 256 again if more than about 44 clients create in it within a second. With that rule, 2,000 clients on 8 metadata nodes stalled for 1.4 to 2.2 s, connections included.
Those files were inline, so the runs are not directly comparable.

## Changed without a separate measurement

- Garbage collection deletes up to 8,192 stripes per batch instead of 256. A batch costs a request and a
  sync on every node that it touches, which is nearly all of them either way.
- A process pauses between map updates. A rebuild changes the map up to 10 times per second, for 2,400
  watchers.

## Mistakes in the method

- Worker ids were derived from the worker count, so generators with different counts would have collided.
- Library clients have no page cache. 20,000 reads per second of one header saturated the one machine that
  holds its data fragment, which measured that link and not the revocation.
- At 50,000 open-loop creates per second the slowest client machines fall behind, and their backlog is
  the p99. Fault latencies need a rate that every generator sustains.
- Stalls over a whole phase showed only its start. `bench merge --split-at` now separates them. The restart of all clients seemed to take 7 s
  because the generators' set-up waited for the dead clients' leases; without it they are connected after 2.8 s.
- Each worker had its own arrivals, so an open loop queued behind one busy worker while others were free.
- Wiping and restarting all nodes in one step let the first empty nodes copy the old map from the last old ones, and wait for a quorum that
  no longer existed.
- The fault phases ran without a check for slow machines, and there was no second run. Stolen time should be read before each phase.
