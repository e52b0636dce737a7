# When a cached item is valid

## Problem

Grants are asynchronous, and a client's own mutations do not revoke its leases. Read replies, grants,
revocations and the effects of own mutations can therefore arrive in any order, and eviction can drop
the item that would have corrected a late reply.

## Options

| Option | Result |
|---|---|
| Acquire the lease, then read | Not built. Every cold directory would wait for a log write before its first lookup |
| Discard what was read before the grant | Not built. A tree would need two walks before the third is local |
| Give each item its log index and compare it with the grant's `unchanged_since` | Chosen. The second walk completes at its first poll |
| Evict item by item with a cache library | Not built. A complete listing answers absent names only while none of its names is missing, so the unit of eviction is the lease key |

## Wrong guesses

- **One minimum index per shard is enough after an eviction.** It would drop the late effects of an own
  create in a directory that was not evicted, whose complete listing then calls the name absent. Names
  have a minimum per key. Inodes can share one, since nothing records their absence.
- **A commit must bypass the cache, because it can make its inode volatile.** Built, then removed: the
  shard revokes the writer's own lease in that case.
- **An own mutation in flight cannot matter, as it has not returned.** Another client can find a new
  directory, close a file in it and report that while the `mkdir` reply is still lost. Nothing revokes the
  creator's cached absence. A name is now not answered while it is being changed. The kernel's own
  negative entry has the same window, and cannot be invalidated while the call holds the directory lock;
  [directory-lock.md](directory-lock.md) has the fix.
- **Evicting items bounds the memory.** A key stays while the kernel depends on it, and 300 such keys
  exceeded a cache of 256 KiB (262,528 bytes). They may now fill half the cache; beyond that, replies get a
  kernel timeout of 0.
- **Own `mkdir`s newer than a split directory's ctime are the uncounted ones.** Partitions report
  independently, so the link count fell back to 7 where 12 was right. The client now takes the count
  closest to its last one that its changes of the past second allow.
- **A random test with two clients, network stalls and a cache of 12 KiB covers the races.** With each of
  five rules removed in turn (overtaking revocation, `unchanged_since`, minimum index, larger index wins,
  lapse), its 8 seeds and the lease scenarios still passed. The unit tests in `cache/tests.rs` force each
  order, and each removal fails one of them.

## Following a silent leader

An idle holder polls a paused leader until its next renewal, and the new leader's mutations wait for it.
In the simulator, with a term of 5 s, a create that revoked such a lease took 1.67 s when a slow renewal
started a leader search after 150 ms. Checking the connection's suspicion every 50 ms instead keeps it
below 1.55 s. Pinging while idle would remove the rest, at the cost of constant traffic from 2,000 clients.
A long poll on each follower, which returns when that node is elected, was added later for that purpose
([design](../docs/design/client.md#mutations)).

## Reasons for smaller rules

- After a change, other clients get no lease on that directory for a period that grows with each revocation.
- A file whose commit revokes a lease is excluded from leases until its commits stop, so a growing log does not keep
  revoking its directory.
- A renewal lists all pending revocations, so it never extends a mutation's wait for them.
- A lapsed session is renewed before it carries a mutation, so a client that was paused opens a new session without an
  error.
