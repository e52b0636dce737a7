# Comparing the replicas' states

## Problem

One flipped bit in the store of one metadata node made it lose tables without an error. It kept leading, health
stayed `ok`, and the scrub deleted the fragments of 80 of 240 files because that leader called their stripes dead.
Checksums in the store close that case, but not a bug in the store or a state machine that is not deterministic.

## Digests

| Option | Result |
|---|---|
| A running hash of the applied writes | Not built: it describes what was written, so it misses a store that lost keys. It also costs every commit. |
| One digest of a whole store snapshot | Not built: it pins the store's files for hours at 10^8 keys, and a failover restarts it |
| Write a checkpoint at the logged index and hash the store alone | Not built: the applier would wait for a write of up to 32 MiB |
| Log a key range of 2 MiB; capture the store's snapshot and copy the overlay's part of the range | Chosen. The applier does no I/O, and followers track the position, so a new leader continues. |

The pause between ranges is a multiple of the time that the last range took. A rate in bytes would need a figure for
each disk, and would not back off under load.

## What a verdict may do

- A divergent replica keeps its identity, log and vote, and only replaces its state. The usual snapshot installation
  restarts the log. Here that would drop acknowledged entries after the snapshot, so the log is kept.
- Without a majority the group stops serving. Serving from the leader would be right in half of the cases and
  would spread its mistakes in the others.
- A damaged leader that sends a snapshot creates a majority for its damage. So a leader that has started recently
  sends none until a full pass has confirmed it, unless the pass cannot run without the receiver.
- After a migration all replicas can differ. A majority still wins where there is one, since a damaged leader would
  otherwise replace two intact replicas.

## Deletions

A pass takes minutes in a large shard, so it cannot guard a deletion. The leader asks the followers for the states of
the very stripes. Logging the deletion and letting each replica check it would do the same today, but only while
followers execute commands.

Write sets weakened this check: a leader that reads a changed count computes a zero, and the followers store and
confirm it. So each count has a checksum of 20 bits. An old value of a key passes that, but counts only fall, so it
only delays a deletion. That no longer holds once files share extents. Other records that a leader reads from an
unnoticed damaged range still spread through its write sets; followers could find that only by repeating its reads.

## Results and wrong guesses

- The first 400 seeds with the `silent-damage` fault replaced 43 replicas, and no intact replica ever diverged. In 4
  seeds a directory's entry count underflowed on the damaged replica before its replacement.
- Waiting for an applied index on a `watch` channel broke exact replay: two handlers of one connection wake in
  random order. The wait has its own task.
- The first draft let one failed round release the delayed snapshots. The first round after an election can fail just
  because no follower has answered yet, so rounds must now fail for 2 s.
