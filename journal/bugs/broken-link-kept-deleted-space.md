# A broken link from a metadata node kept deleted space

Found by an independent test of the core, run by a model. While one metadata node could not reach one storage node, writes on a full
cluster waited 52 s and got `ENOSPC` although all files had been deleted. 0.3.0 has it too.

**Cause.** Only a shard's leader sent `DeleteStripes`. It kept its quorum and the storage node stayed up, so nothing replaced either.

**Fix.** If the storage node is suspected or unreachable, the leader also sends the deletion through its followers, with the new method
`RelayDeletion`. That needs protocol version 4, and costs one request per follower in that case. In the finder's script, each round then
stored 174 to 181 MiB, and `ENOSPC` took at most 1.2 s. The compaction of sparse packs is not relayed.

**Test.** `space_returns_although_a_metadata_node_reaches_no_storage_node`. Its first draft wrote half of the capacity in one call of the
client library, 13 MB, unlinked the file and repeated that. It got `ENOSPC` in 16 of 20 runs without any broken link. That is not traced,
and was not tried on a mount.
