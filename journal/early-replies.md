# Early replies

## Problem

A mutation took two round trips and a sync: client, leader, follower, leader, client. The commit exists after the second
message and the sync, so a client that hears from the followers needs only three messages.

## Options

| Question | Option | Result |
|---|---|---|
| How a follower knows the client | The client polls each follower's synced index | Not built. Other clients' entries would answer the poll first |
| | The follower connects to the client | Not built. Clients accept no connections |
| | A ticket in the append, and one request per replica | **Chosen.** The log is unchanged |
| Which reads wait | Those of keys that an uncommitted entry changes | Not built. A lookup reads its directory's partition, which every create changes, and a reply older than the client's own change looks like a rollback |
| | All, and the leader suspends early replies after it has delayed queries | **Chosen.** A shard with concurrent readers thus keeps the two round trips |
| When the leader sends the response | Before its sync, and its acknowledgement separately | Not built. One more message, only for a leader with a slow disk |

## Measured

Sequential round trips per item at 20 ms, with 60 files. One run each of a development build, on a machine with a load of 60, which
adds 0.1 to 0.4 per commit. Each column includes the changes to its left.

| Work | Before | Early replies | [Permission checks](shared-directories.md), and Raft requests by round trip | [Small data in the commit](small-file-packs.md) |
|---|---|---|---|---|
| Append and fsync | 3.59 | 3.28 | 2.99 | 1.77 |
| Write and rename, private directory | 7.86 | 7.30 | 6.50 | 5.22 |
| untar | 7.38 | 6.58 | 6.18 | 5.72 |
| Write and rename, 16 threads in one directory | 89 | 102 | 65 | 62 |

The simulator has no such noise: a create takes 3 one-way latencies instead of 4. The threshold of 0.5 ms is an estimate, from about
60 us of CPU time for three more requests against a gain of half a round trip. It was not tuned.

Two warm jobs of `bench farm` at a round trip of 3 ms took 1.93, 1.99 and 2.86 s with early replies, and 2.14, 2.29 and 2.22 s without.
The runs alternated, in a development build on a machine with a load of 30. Two pairs of three gain over 5%, so they stay on.

## Wrong guesses

- **Further Raft requests can simply follow at 1 ms intervals.** Two requests in flight make an entry wait for a slot on a long link.
  But an interval also adds requests on a link that is short and saturated, and the test of a slow node then failed. The limit now
  grows with the shortest round trip that the connection has seen.
- **Any seed search catches a client that returns on the leader's word alone.** 400 seeds with all faults did not. With only partitions
  and stale leaders, 4 of 200 do.
