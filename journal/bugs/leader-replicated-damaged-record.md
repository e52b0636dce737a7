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

## Lost keys

A value's checksum cannot show that a key is missing. But a key goes missing only if something that a search has compared or tested was damaged,
and the disk's blocks have checksums. So each structure in memory now verifies what a result rests on, and no insertion needs a further search.

| Structure | Before | Now |
|---|---|---|
| Overlays and their cached empty ranges | One damaged key misdirected every search that passed it | `CheckedKey`: a fourth word completes the sum of the head, and the tail has a hash. Each comparison verifies both keys |
| Memtable | The same, and the flush gave the damage a valid checksum | Our own, on `CheckedKey`. It is flushed through the library's ingestion |
| Index blocks, key ranges of tables | Unverified after the read from the disk | Decoded to `CheckedKey` |
| Bloom filters | One cleared bit hid a key | A checksum per 56 bytes, verified only for the answer "absent" |
| Cached data blocks | Unverified | CRC-32C at each use |

A wrong checksum panics, which ends the process. The disk is intact then, so replacing the replicas would only add risk, and `Ord` cannot return an error.

| Rejected without building | Why |
|---|---|
| Verify only the two neighbors at which a search ends | Enough for an immutable array. In a map, a misdirected insertion leaves intact keys out of order, so each insertion would need a second search |
| A set of key hashes beside each map | It says nothing about scans |
| Hash each cached block at each use | A lookup uses up to five blocks per run, and the whole filter of a flushed table had hundreds of kilobytes |

**Cost.** Instructions per operation in the calling thread, from `examples/measure_store.rs` of the Raft crate under callgrind, with the two crates at
opt-level 3 and glibc's allocator. The overlay has 50,000 keys and the store 600,000, all of them directory entries, which have a tail.

| Operation | Before | After |
|---|---|---|
| Overlay: put | 1,620 | 1,972 |
| Overlay: get of a present key | 1,228 | 1,757 |
| Overlay: get of an absent key | 1,017 | 1,447 |
| Overlay: scan of 4 keys | 6,671 | 9,831 |
| Store: put | 7,505 | 5,299 |
| Store: get of a present key | 15,799 | 13,776 |
| Store: get of an absent key | 6,425 | 6,514 |
| Store: scan of 4 keys | 94,398 | 39,541 |

The store's figures depend on the number of runs that its background threads had left, which was not controlled. In one pair of native runs on a loaded
machine, the overlay's times differed by at most 10%, and each operation of the store was faster. Flushed tables now have the options of level 1: LZ4,
partitioned filters, and 10 bits per key instead of 19. An overlay's key takes 48 bytes instead of 40, and its tail 8 more.

**Left.** Pointers and lengths in these structures, a table's buffers while it is written, decoded tables such as the sessions, and a bug of the store
itself. `known_issue_leader_does_not_replicate_the_loss_of_a_record` stands for those: it removes keys below all checksums.

**Failed attempt for lost keys.** Before the leader called a name absent, it counted the directory's stored entries, and stopped its replicas
if the directory's record had a higher count. In the simulator, the next leader then refused the duplicate name, and the expected failure passed.
It was not adopted:

- It protects only names. When the leader lost the records with the files' inline data instead, a new mount still found a saved file missing.
- Each create and each lookup of a missing name scans the directory. A scenario with 4,000 creates in one directory took 27.7 s of
  user CPU time instead of 6.2 s (one run each, debug build).

A fix for all keys needs evidence of each absence, such as a link from every record to its successor. That changes the stored format, and adds
a search and a write to every insertion and deletion. It was not built.

**Tests.** `leader_with_a_damaged_key_does_not_replace_its_name_needs_root` on a real process, the unit tests of each structure above,
`leader_does_not_replicate_a_damaged_record`, which was an expected failure, `leader_does_not_answer_from_a_damaged_record`,
`equal_damage_of_two_replicas_does_not_outvote_the_intact_one`, `damaged_value_of_an_overlay_is_not_read`,
`values_from_before_version_4_get_checksums` and `no_flipped_bit_yields_another_value`.
