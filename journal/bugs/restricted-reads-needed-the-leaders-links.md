# Restricted mounts could not read repacked files while one leader reached no storage node

**Found by** an independent test by a model.

**Symptom.** Each read of a small, compressed file failed with `EIO` after 25 to 41 s, and the health was `ok`. Plain mounts read the same files.

**Cause.** A restricted mount may not see a whole frame, so the leader of the stripe's shard decodes it. That leader kept its quorum, and no other node was asked.

**Fix.** After 1 s without a result, the node asks another metadata node, and up to three more. It asks the one that has answered first for the next 30 s.
Doing that in the client was rejected, because mounts of 0.5.0 would still fail. Forwarded requests have their own permits, so the reads of a lost stripe do not block other nodes' clients.

**Test.** `restricted_client_reads_a_compressed_pack_whose_leader_reaches_no_storage_node`.
On real processes, restricted mounts of this release and of 0.5.0 read the first file in 1.0 s and the next at once. The original reproduction also starts a mount of 0.4.0, which is now refused.
