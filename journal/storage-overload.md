# Saturated storage nodes and hot fragments

## Problem

[Hedging](hedging.md) was tuned with one client. Each client started with 32 saved hedges, and a decode of 8 MiB cost
as much of that budget as a 4 KiB read. When many cold clients saturated the nodes, every read was late and was decoded.
The controller then excluded healthy nodes, or marked them as down.

## Results

The simulated rows are `crates/stripefold-sim/tests/data_path/overload.rs`, with 24 nodes. In the real rows, 24 mounts
read the same 1,000 files of 9.5 MB from 24 nodes on one machine, with the nodes' responses limited by `tc`. One run each.

| Bytes sent per byte needed | Before | After |
|---|---|---|
| Simulated: 32 clients, 8 files of 4 MiB, 4 MB/s per node | 4.80, in 8.4 s | 1.01, in 3.2 s; no redirect occurs |
| Simulated: 256 clients, one file of 1 MiB, 10 MB/s | Reads time out | 1.07, in 2.1 s; its 8 holders alone need 3.4 s |
| Simulated: 250 clients, one file of 4 MiB, 42 MB/s | | 1.07, in 2.0 s |
| Real: 8 MB/s | | 1.10, in 12 s |
| Real: 1 MB/s | Unfinished after 180 s | **1.53**, in 76 s |
| Simulated: the first row at 0.4 and 0.2 MB/s | | **1.01 to 1.33** |

The miss is a queue of over a second in front of a single node. A client cannot tell that from a pause, and decodes.

## Evidence instead of delays

- The budget counts bytes plus 16 KiB per request, and starts nearly empty. Cost: the saved hedges also bypassed a
  paused node in a mount's first long read, which can now wait 1 s.
- A stall is measured by how much later an answered request started. A connection keeps its order, so a network queue
  cannot look like a stalled disk. That replaced a special case for long requests.
- Silences that ended in four failure domains show overload. Wrong guess: that this suffices. A stream starts with only
  two or three fragments, and the hot file still moved 2.09 times its bytes. A late redirect now counts too.
- Not built: nodes refuse hedges while congested. The idle parity holders would serve their part of a decode that fails.
- Not built: a frame that cancels a request. Few requests are abandoned now, and a response in a socket buffer stays there.
- Not built: a limit of concurrent handshakes. Silent peers would hold its slots.

## Gaps that differ between nodes

At 0.18 MB/s per node, 8 of 48 seeds sent 1.05 to 1.10 times the bytes, and the others 1.02. A reader had seen gaps of 0.9 s, so its limit was 1.8 s, and the next node had
twice as many readers. Each such suspicion decodes a whole stripe.

| Change | Suspicions in three of those seeds | Bytes |
|---|---|---|
| None | 33, 53, 21 | 1.05, 1.10, 1.09 |
| A probe of a cache node's holder counts as a bulk request (wrong guess, not kept) | 33, 53, 21 | The same |
| And a probe stays a bulk request after the response that it has queued behind | 1, 3, 2 | The same: those nodes had no further request |
| The latter, and the part of a gap above 250 ms counts four times, not twice | 0, 0, 0 | 1.02 each, also in three more of the eight |

The last step delays the hedge for a paused node by up to 2 s, but only on a network that has just had such gaps.

## Hot fragments

With a random choice among sqrt(C) cache nodes, the holder needs to know C, and the fetches add 10% at 100 readers.
Batches of 16 copies, each on the next node, add 6% at any C. A client remembers a redirect, because it reads many small
files from one fragment of a pack. The other data holders of the stripe are spared where enough nodes remain.

Waiting clients first probed both nodes at each check: 8 probes per read. Probes are now spaced by the queueing delay.

## Prefetch

A farm job reads 1.4 MB in 150 random files. With 32 local mounts it fetched 8.5 MB. An initial credit of 1 MiB instead
of 4, with half the earnings, gives 4.0 MB and the same number of requests. Spending each hit's credit at once took 30
requests for 200 packed files instead of 18, so a batch waits until the credit matches the unread files.

The prefetch of neighboring directories had [shortened no job](previews.md), and is removed.

## Short reads by 2,000 mounts

At [full size](full-size.md), a warm job's 95 remote reads took 1.29 s, of which 7 reads took 0.9 s. They waited in cache nodes for the fetch of a whole
fragment of 512 KiB, which took 70 ms on average. And the caches gained nothing: a holder sent 32 such copies, and still answered each mount's first read of its
fragment. That is 44 MB, where all its reads together were 42 MB.

`read_short_ranges` in `overload.rs` simulates an eighth of that: one stripe on 50 nodes with 100 MB/s each, a round trip of 2 ms, and 2,000 new clients
that read 22 random ranges of 12 KiB. One seed, so one run each.

| Design | Mean; p50; p99 in ms | All reads | Bytes sent per byte | Requests to holders | Probes |
|---|---|---|---|---|---|
| Before | 20.2; 9.9; 129 | 507 ms | 1.24 | 20,595 | 27,007 |
| A quarter of the cache nodes, which refuse short reads until they have the fragment | **29.3**; 29.7; 72 | **712 ms** | 1.08 | 39,523 | 8,318 |
| Fetches of 64 KiB, and a redirect for the whole stripe (chosen) | 9.9; 6.0; 57 | 262 ms | 1.08 | 4,616 | 3,887 |
| The limit of all 50 links | | 225 ms | 1 | | |

With 14 reads per client the means are 26.7, 31.0 and 11.9 ms.

The wrong guess was that a reader should never wait for a fetch. The refused readers return to the holder, where the fetch has one connection among 250, so it
did not complete before the load ended. Waiting is the backpressure that lets it through.

The two chosen changes were measured only together, because each needs the other. A holder sees a mount's first read of a stripe, and can only guess how
much follows. It guesses a sixteenth of each fragment. If that is too much, chunks keep the waste small. If it is too little, the mount returns after
four times the guess and is counted again.

Two smaller changes have no timing of their own:

- A short read from an excluded holder was decoded, from 8 holders that were just as hot. Most excluded nodes had a p94 of 20 to 30 ms, so they usually
  answer before the slowest of 8. About 5 reads per job were decoded, which were a fifth of its read requests.
- Each miss earned credit for prefetches, so a job that reads random files wasted half of its bytes for ever: 61 files per job. Now the first miss in a
  directory earns none. If it also starts no prefetch, 200 headers in 20 include paths take 64 round trips instead of 42, so it still does.

A new mount also reads the records of its image, whose fragments were shorter than the 64 KiB from which a fragment could be hot. With 2,000 new mounts,
lookups waited over 1 s for those holders. The limit is now 20 KiB, with at least 2 MiB per batch.
512 simulated new clients read one stripe at once. The left column has 152 KiB, which is still too short to be cached, at proportionally lower link rates.

| Bytes sent per byte needed | Not cached | 256 KiB, cached |
|---|---|---|
| 100 MB/s per node | 2.74, in 171 ms | 1.03, in 111 ms |
| 30 MB/s | **9.6**, in 4.0 s | **7.5**, in 2.2 s |
| 10 MB/s | **A node is marked down** | **10.1**, in 8.6 s |

The last two rows were [a bug](bugs/cold-short-reads-were-decoded.md). Both now send 1.03 times the bytes.
