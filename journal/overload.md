# Overload of the metadata tier

## Problem

With 2,000 clients the peak had fallen from 101,100 to 57,200 creates/s, and an open loop caused an [election storm](tail-latency.md#a-congestion-collapse).

## Method

All runs create files of 512 bytes in 4 new directories, through library clients with 8 workers each. Rates leave out the start.

| Setup | Layout |
|---|---|
| VMs | 5 metadata machines of 6 cores, 6 storage machines, and 2,002 clients on 14 machines of 2 cores |
| Model | One loaded machine. 400 clients, and 5 metadata nodes in network namespaces that `tbf` limits to 4,000 packets/s each way |

Only the first release was built with link-time optimization.

## It was a regression

Alternating closed loops on one set of VMs, seconds 10 to 20:

| | First release | Before | After |
|---|---|---|---|
| Thousand creates/s | 35.9, 38.2, 40.6 | 28.8, 29.8 | 39.0, 40.1, 41.7 |
| The same over the whole run | 35.1, 37.0, 39.5 | 20.9, 20.0 | **30.9, 33.9, 35.5** |
| Packets that the tier sends per create | 4.9, 4.6, 4.4 | 5.7, 5.4 | 3.4, 3.4, 3.4 |
| It receives | 4.9, 4.6, 4.4 | 6.0, 5.8 | 3.1, 3.0, 3.1 |
| CPU time of its processes, us per create | 493, 456, 427 | 461, 445 | 426, 391, 379 |
| Longest create, s | 1.6, 1.3, 1.4 | 10.9, 10.8 | **3.6, 5.3, 4.3** |
| Changes of a leader in the whole run | 0 | 3, 3 | 0 |

Each version logs two entries per create. The largest source of extra requests was none of our suspects: `RenewSpaceGrant`, 1.2 times per create.
On disks of 32 GiB with 48 shards, the 2,000th session's [grant](space-grants.md) has about 470 bytes. Acknowledgements to clients were 0.15 requests per create.
In each run the controller also excluded a saturated node.

An open loop that offered 112,000 creates/s through 64,000 workers completed 40,000/s for 32 s, with 2.6 packets per create and no election, exclusion or error (one run).
The model collapsed outright with the first release: 25 elections in 16 s and failed creates in one run, and 1,000 creates/s in another. It now completes 5,800/s.

## Backpressure

The queue is below the process, and a request that waits in it costs more packets: a TCP acknowledgement after 40 ms, a ping after 100 ms, and then probes and relays.

| Option | Verdict |
|---|---|
| Refuse with `Busy`, or queue in the server | Not built. The packet has been paid for by then, and a retry costs another |
| The server controls a request rate per client | Not built. The feedback arrives a whole interval late, and a rate that is too low wastes capacity |
| Each client uses one node as its gateway | Not built. It would batch best, but adds a hop, and a gateway's failure stalls all shards for its clients |
| **The server announces its queueing delay, and clients space their writes by it** | A long interval costs latency, but no throughput: the backlog shares packets |

The delay is the lower median of the heartbeats' round trips, so a slow peer does not count. One run each, with one change turned off:

| Change | With | Without | Setup |
|---|---|---|---|
| Writes are 4 delays apart | 41,900/s; p99 1.1 s | 34,000/s; 3.9 s | VMs |
| Instead 12 delays (not kept) | 37,900/s; 1.4 s | | VMs |
| No early replies from a congested leader | 5,790/s | 5,000/s, with an exclusion too | Model |
| `TCP_QUICKACK` is cleared after a pause | 5,850/s | 5,500/s | Model |
| Responses wait 2 ms for each other | 5,850/s | 5,450/s | Model |
| Sessions without leases renew half as often | 5,850/s | 5,510/s | Model |
| Election timeouts grow with the delay | No campaign | 24 campaigns, 2 elections | Model |
| A commit returns its share of the grant | No renewal | 1.2 per create | VMs; not timed apart |
| No exclusion in a congested tier | None | One per run | Both; not timed apart |

The price: a congested node that falls silent is replaced after up to 2.8 s. In the simulator its clients then wait 2.8 to 3.7 s, against 1.1 s without the fault.

A follower's timeout first grew with the delay of any peer. In the [unlanded work](unlanded-work.md), with 1,000 mounts, a failover then took 2.4 s. Now only
its own delay and its leader's count. That tree still had a stall of 3.3 s with 2,000 mounts, and this one has not run at that size.

Wrong guesses:

- Congestion first required 32 clients with a request in the last 70 ms. The model then announced almost no delay, probably because a full queue holds mostly acknowledgements and pings. Open connections count now.
- Heartbeats first never waited for their answers. The test of a slow link then missed its limit for some seeds, so they overlap only during congestion. We did not establish that as the cause.
- The first model limited ports instead of machines, so a node's own heartbeats bypassed its queue.

## The start of a storm

The goal of 300 ms is missed, and the first release is still faster. At 10,500 creates/s on VMs, one run each:

| | p99 of the run | Longest |
|---|---|---|
| First release | 0.5 s | 1.4 s |
| With backpressure, on other VMs | 5.0 s | 6.5 s |
| And inline writes do not wait for the mount's first probe of the storage nodes | 2.1 s | 4.6 s |

That probe connects each client to a whole placement group. When it timed out, files of 512 bytes became stripes, which waited for the same handshakes. It still runs
in the background, and handshakes were 30% of the clients' CPU time at the model's start. With six storage nodes on one core, before that change, the creates failed altogether.

The directories' shard gets about 17 requests per new client. A machine sends about 36,000 packets/s, so 300 ms allow 5 packets per client, which one TLS handshake uses up.
The goal therefore needs connections that exist already, and followers that answer reads.

| Change | Result |
|---|---|
| A congested leader splits a directory at about 18 clients; a revoked parent's lease is requested with its first read | The model shows no gain: 5.7 to 7.3 s with both, 6.1 s without. 0.2.0 had the split, which is now only in `experiments/congested-split.patch` |
| Splits in steps | Not built. Each step revokes a lease of every client, and that is the expensive part |
| Different shards for different directories | Not built. The stall precedes the split, and a client of all four directories needs as many sessions |

## Roofline

250,000 creates/s on 24 machines are 10,400 each; these machines complete 8,000 on 6 cores. That rate needs 35,000 packets/s at 3.4 per create, where the floor is 2, and
6.2 cores at 600 us of machine time per create. With 24 nodes a client's requests share fewer packets, and files of 16 KiB also load the storage and client machines. The full size was not repeated.

The goal of 105 us of CPU time is missed: the kernel alone takes 120 to 150 us. With 32 clients on one machine at a load of 150, a create took 470, 542 and 505 us, against 477, 506
and 492 before and 462, 497 and 472 in the first release. So nothing was gained there, although overlay keys no longer compare empty tails (`memcmp` was 4% of the profile).
With 400 clients, socket calls are 16% of the profile, applying 11%, execution 9% and checkpoints 7%.
