# Seeing and evicting clients

A session had only a certificate id, which a whole build farm can share. A stuck lock holder could not be found, and
it kept its lock for as long as it renewed its session.

## Eviction

The first three options were rejected by argument, not by measurement.

| Option | Verdict |
|---|---|
| Close the sessions at once | Breaks promise 2: the leases vanish while a partitioned mount still answers from them. It is the mutant `eviction-drops-leases` |
| Refuse renewals, and close after the term | Correct, but locks and writes continue for up to 5 s |
| Revoke the certificate | Disconnects every machine that shares it, and frees locks only after `session_timeout` |
| Mark the sessions, release the locks, keep the leases until the term ends | Chosen |

A client replaces an expired session without an error, so the mark alone would stop a faulty job for one round trip.
Hence the table of evicted ids. A refused client also stops its reads, which would otherwise all be uncached.

## Load

Metadata nodes see no file data, and `Peer` does not identify a mount. So the client counts its own traffic and puts it
into `KeepAlive`, which adds no packet. Directories are counted by the leaders, and only while `top` runs.

## Paths and causes

The mount keeps no map from inodes to names, and ordinary lookups wait for the very client that is being searched. The
`Peek` requests read committed state instead. A cause is searched only after the threshold, because tracing each
operation through background tasks and batches would cost every request. The price: a reported request is one that
overlapped the operation, which is no proof that it delayed it.

## Findings

The fault `client-eviction` failed 1 of its first 60 seeds: a directory's `fsync` returned 0 after a logged create in it
had been discarded, since only the file reported that loss. An expired session has the same effect, but takes far longer
than the workload waits before its `fsync`.

In a profile of a mount with a metrics endpoint at 10,000 warm opens and closes per second (development build, load
about 70 on 32 cores), the histograms took 0.8% of its CPU time. All clock reads took 3%, of which two per request are new.

With 2,000 library clients (10,234 sessions, 800 creates/s) on a local cluster at load 60, `list-clients` took 0.14 to
0.19 s, `evict-client` 0.10 s, and `top` 0.2 s beyond its sample.
