# What stopped the cluster from scaling

Setup and current figures: [docs/scale.md](../docs/scale.md). Each figure here is one run on VMs whose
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
