# A mapped page without a copy could not be merged

A known limit of 0.3.0, which a model's review of the promises listed. If another mount had changed a dirty page whose copy had
left the cache of 64 MiB, `msync` failed with `EIO` and the stores were lost.

**Cause.** Only the page's hash was left, and the shard has only the current extents.

**Fix.** The client keeps the extents of the versions that commits replace, for a file that can be mapped writably. Their stripes last for
`garbage_retention`, so the merge reads the page from them until it finds the hash.

The client lacks the extents of its own commit if they do not fit into the inode, and fetching them would cost each commit a request. So the merge
also tries the saved page with each byte that the written page shares with an earlier version. Those have no local store, and the hash confirms the result.

**What remains.** That candidate was wrong if a store had restored a byte of the earlier version, or if the other mount had changed a byte of the own commit,
so the client [now keeps its own commits](page-loaded-over-own-write-loses-stores.md).
The client has no earlier version after 4,096 newer extents, 64 newer versions or a restart, and no hash after 2 GiB of other pages.

**Cost.** Up to 4,096 more extents in memory for each file that is open with `O_RDWR`.

**Tests.** `page_without_a_copy_is_merged_*`, `disjoint_stores_to_a_fragmented_file_*`, `page_whose_copy_is_evicted_is_merged_*`,
`evicted_page_of_a_fragmented_file_is_merged*`.
