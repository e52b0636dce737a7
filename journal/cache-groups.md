# The farm job's requests to storage nodes

## Problem

At [full size](full-size.md), 2,000 new mounts took 7 to 10 s to read their 150 inputs, and warm ones 1.6 s or more.

| Per job | New mounts | Warm |
|---|---|---|
| Standby handshakes | 337 | Almost none |
| CPU time of the storage nodes | 0.93 s | 0.16 s |
| Reads from cache nodes; their mean at the client | 156; 52 ms | 96; 9.3 ms |
| Of that, the cache node's wait for its fetch | 35 ms | 5.4 ms |
| Reads from holders, with those of the other job's objects; their mean | 60; 90 ms | 46; 5.3 ms |

A trace of one mount (`STRIPEFOLD_LOG=stripefold_rpc::call_statistics=trace`) shows the serial waits of that step. About six are requests to shards, for the path of the clone, its tree lease and its inode numbers.
A new mount also waits once for the image's records. Each other wait is the fragments of one file: 160, 106 and 96 requests in a mount's first three jobs. Reading back its own objects needs none.

**The number of those waits cannot fall much.** A job draws 150 of 3,000 files, and about 100 are from the long tail, with no relation to their directories. Only the whole tree would cover them, which is 54 GB for the farm.
So each wait has to become one hop to a node that has the bytes and a connection.

## Each change's gain

A simulation has 600 mounts and 128 storage nodes of 40 MB/s. Each mount reads 60 of 900 imported files twice, 12 s apart. The round trip is 2 ms, and every 16th node delays half of its packets by 25 ms.
Each row adds to the previous one, with three seeds. **The simulator charges no CPU time for a handshake, so it lacks the main gain of the cache groups.**

| Change | Median first job, ms | Second job | Connections after the first job |
|---|---|---|---|
| Before, without standby connections | 1,016, 903, 972 | 366, 423, 410 | |
| Cache nodes keep unused chunks for 10 minutes, not 10 s | 814, 841, 933 | 371, 330, 399 | |
| The same with standby connections, begun 2 s earlier | 792, 758, 879 | 361, 306, 381 | All 128 within about 5 s |
| Cache groups, and slow standby connections | 725, 807, 787 | 242, 266, 275 | 21, 23, 20 |
| The initial prefetch credit shrinks from the 64th session on, to an eighth | 559, 572, 555 | 282, 259, 294 | 20, 20, 19 |

The first change cannot affect a first job, so that difference is noise or comes from other commits between the two builds. The last one cut the first job's bytes from 2.2 to 1.6 MB, and the slowest 1% of its reads from 210 to 90 ms.
It costs a compiler on a large farm a few more misses at its start.

## Options for new mounts

| Option | Result |
|---|---|
| No standby connections | Not built. A job needs about 130 of the 400, and all 2,000 handshakes with a holder of the image arrive in the same second, at 1.9 ms of CPU time each |
| Cheaper handshakes | [Done before](handshakes.md). Sending the first request with the greeting would save one round trip of four, and no CPU time |
| A mount keeps the batch of its first redirect for all stripes | Not built. All first redirects come early, so they name the same few batches |
| **Fixed groups, chosen by a hash** | Chosen. No message changes. A job needs about 25 connections for its inputs and 22 for objects. The holders send one copy per group: 16 at 400 nodes |
| All reads of images go through the group | Rejected. A node caches 128 fragments, so a large, rarely read image would cost up to 5 times its bytes for good |
| Decode when the group's node waits long for an unconnected holder | No gain: 3.1 against 2.1 s with every 16th node at 3 MB/s, and 2.8 against 2.9 s with all at 8 MB/s. Removed |

**The first version harmed a few mounts.** With 2 real mounts on 128 nodes at a round trip of 10 ms, the first job's reads took 5.8 s instead of 4.0 s, because nobody had filled the caches.
With 32 mounts they took 6.3 s instead of 7.6 s, but reading packed objects, each in another placement group, took 2.6 s instead of 1.0 s. These are single runs on a loaded machine.
So the first 64 mounts connect at once, as before. A later mount in a quiet cluster still has those costs for its first minutes.

That trace also showed handshakes being hedged as slow requests, with eight further handshakes each. The first request of a connection now gets four times the delay. The simulation's times did not change with that.
Opening the connections to a whole placement group at once has no timing of its own.

## Fragments before a commit: not changed

| Option | Why not |
|---|---|
| Stage without a grant | A job writes 0.87 MB. Five replicas and the pack would put 11 GB on 20 metadata machines, instead of 5.6 GB on 50 storage machines. Those 20 are the starved tier: a `Mutate` took 37 ms and a fragment 7 ms. This is arithmetic, not a run |
| Commit beside the fragments | Readers and a new leader would have to resolve commits whose stripes may not exist, which gives up I2 for at most 40 round trips |
| Upload at `write` | The `close` follows within microseconds |

## What stands in the way

A very slow holder still delays all first readers: with every 16th node at 3 MB/s, the median first job took 2.1 s and the slowest 13 s. Its cache nodes could decode a late chunk once for their whole group.
