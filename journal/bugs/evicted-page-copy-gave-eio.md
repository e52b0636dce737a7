# A mapped page without a copy could not be merged

A known limit of 0.3.0, which a model's review of the promises listed. If another mount had changed a dirty page whose copy had
left the cache of 64 MiB, `msync` failed with `EIO` and the stores were lost.

**Cause.** Only the page's hash was left, and the shard has only the current extents.

**Fix.** The client keeps the extents of the versions that commits replace, for a file that can be mapped writably. Their stripes last for
`garbage_retention`, so the merge reads the page from them until it finds the hash.

**What remains.** The client lacks those extents if they do not fit into the inode and it has not read that part of the file since its own
commit of the page, or after 4,096 newer extents, 64 newer versions or a restart. It lacks the hash after 2 GiB of other pages. Fetching the extents
after each own commit was not built.

**Cost.** Up to 4,096 more extents in memory for each file that is open with `O_RDWR`.

**Tests.** `page_without_a_copy_is_merged_with_the_write_of_another_mount`, `page_whose_copy_is_evicted_is_merged_*`,
`evicted_page_of_a_fragmented_file_is_merged`, and for what remains `known_issue_evicted_page_of_a_fragmented_file_*`.
