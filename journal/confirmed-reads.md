# Reads whose client confirms the term

## Problem

Since [leader leases are off](leader-lease-reads.md), a leader waits for a round of heartbeats before each read. A job of `bench farm` makes 100 such reads in series.
On 2,000 mounts a lookup took 24 ms instead of 12, and the median job 10.5 s instead of 8.9 s.

These are the median round trips per system call, from `strace` at a round trip of 20 ms. The cluster had 5 metadata nodes and 40 shards, and the output directories were split.
Each column is one run of 4 warm jobs on a machine with a load of 30 to 50, which adds about a tenth.

| Call | Lookups and commits in series | 0.5.0 | With heartbeats | Confirmed by the client |
|---|---|---|---|---|
| Create in the clone | 0 and 1 | 1.8 | 2.0 | 1.7 |
| Create of the temporary name | 1 and 1 | 3.4 | 4.9 | 3.1 |
| Its `close`, after the fragments | 0 and 1 | 2.1 | 2.2 | 2.0 |
| `rename` | 2 and 2 | 7.5 | 10.3 | 7.0 |
| `open` of another job's file | 2 and 0 | 2.2 | 5.0 | 2.2 |

A read cost more than one further round trip, because a leader has one heartbeat in flight per follower, and a read needs the next one.

## Options

| Option | Result |
|---|---|
| **The client asks the followers for their term, beside the leader** | Chosen. One round trip, no clock, and three more small requests per read in a group of five |
| The leader tells its followers to confirm straight to the client | Not built. One and a half round trips, and clients accept no connections, so it needs the same requests |
| No confirmation for a lookup that precedes a change | Not built. The kernel does not say that a change follows (I11) |
| A lease on the client's clock, from an earlier confirmed reply | Not built. It would last 112 ms, and a job visits one of 40 shards every few hundred. A longer one delays each election |
| Several heartbeats in flight | Not built. It leaves two round trips |

The followers' answers need not follow the leader's read, only the start of the call. A leader of a later term that had been elected by then would have a majority
in that term, and one member of it would refuse. A follower answers only while it follows a leader, so one with a rolled-back disk gives no term.

With two of four followers, one slow node would delay half of the reads of its groups. On the large cluster a third of the nodes lost 40 to 60% of their CPU time. So the
client asks three, the fastest by a moving average. Neither that number nor the 50 ms before an ordinary read was tuned.

The handlers are unchanged. A task-local value tells `confirm_leadership` that the client does its work, and only listed methods can be sent that way.

## Measured

Median seconds of 4 warm jobs in the same cluster, with development builds of `a2d4ccf5` and of this change. The pairs ran side by side, at a load of about 70.
They used `--temporary-names sibling`, which takes no [reservations](rename-reservations.md).

| Step | With heartbeats | Confirmed by the client |
|---|---|---|
| Publish | 6.34, 6.60, 7.63 | 4.97, 4.99, 5.11 |
| Verify | 2.33, 2.37, 2.46 | 1.28, 1.33, 1.33 |
| Whole job | 13.61, 13.94, 15.33 | 10.90, 10.83, 11.24 |

**Cost.** A job sent 330 `GetFollowedTerm`, beside about 480 other requests to metadata nodes without those for early replies. One machine cannot show what that load does to 20 nodes that serve 2,000 mounts.

## A trap

The additional layers of `async` functions exceeded the compiler's recursion limit in the gateway. `query_leader` therefore returns a boxed future.
