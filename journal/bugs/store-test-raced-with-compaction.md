# A store test's filler raced with compaction

`deletions_return_their_space_when_the_live_tables_exceed_the_free_space_needs_root` got `ENOSPC` from its own filler in 1 of 300 loaded
runs. By reading, it measured the free space and then wrote all but 3 MiB of it, while a compaction could take more than that in between.
That is a fault of the test and not of the store.

The filler is now one `fallocate`, which is repeated until it succeeds. The free space that remains and the expected result are the same.
