# A leader replicated a damaged record, or answered from one

**Found by** reading, and shown in the simulator: one bit of a file's inline data flips in the leader's store, and a `chmod` then
gives every replica the wrong bytes.

**Cause.** Only the store's blocks had checksums, which end where a value enters memory. Followers store a write set unseen, so the
comparison of replicas found nothing.

**Fix.** The Raft layer computes a checksum of key and value when a change enters an overlay, stores it after the value, and verifies it at
each read. A wrong one stops the node's replicas, as a damaged block does, and the client repeats its request at the next leader. The comparison
does not stop: it hashes a substitute that no other replica has, so equal damage in two replicas cannot outvote the third.

| Option | Verdict |
|---|---|
| A checksum inside each shard record | Rejected. It changes write sets, backups and every decoder, and a flip on the leader before the send would stop all replicas |
| Followers repeat the leader's reads | Rejected. They read nothing today, and an entry is acknowledged before it is applied |
| A checksum that is local to the replica | Chosen. No message, digest or backup changes, and it covers the controller too |

A tag marks a value with a checksum. It depends on the replica's random generation, so no older value imitates it, by chance or by design.
A background pass adds checksums to the values from before version 4. Nothing records its end, so each start of a node reads its store once more.

**Cost.** 12 bytes per stored value before compression, and a hash per read and per change; the time was not measured. The store gets
checksums only once protocol version 4 is active. One damaged value that a leader reads replaces all replicas of its node.

**Left.** A checksum cannot show that a key is missing, which would need an
authenticated index or a second replica's read: `known_issue_leader_does_not_replicate_the_loss_of_a_record`. Decoded tables in memory,
such as the sessions, are not covered.

**Failed attempt for lost keys.** Before the leader called a name absent, it counted the directory's stored entries, and stopped its replicas
if the directory's record had a higher count. In the simulator, the next leader then refused the duplicate name, and the expected failure passed.
It was not adopted:

- It protects only names. When the leader lost the records with the files' inline data instead, a new mount still found a saved file missing.
- Each create and each lookup of a missing name scans the directory. A scenario with 4,000 creates in one directory took 27.7 s of
  user CPU time instead of 6.2 s (one run each, debug build).

A fix for all keys needs evidence of each absence, such as a link from every record to its successor. That changes the stored format, and adds
a search and a write to every insertion and deletion. It was not built.

**Tests.** `leader_does_not_replicate_a_damaged_record`, which was an expected failure, `leader_does_not_answer_from_a_damaged_record`,
`equal_damage_of_two_replicas_does_not_outvote_the_intact_one`, `damaged_value_of_an_overlay_is_not_read`,
`values_from_before_version_4_get_checksums` and `no_flipped_bit_yields_another_value`.
