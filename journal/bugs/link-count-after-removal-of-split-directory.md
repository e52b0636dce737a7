# Link counts lagged after `tree remove`

**Found by** a model that read the journal, and shown by an independent test of the clients, run by a model. After the command
had returned, a file outside the tree still had its old link count. The removal waits for its deletion only if a directory is marked.

| Case | Cause | Fix |
|---|---|---|
| The other name was just moved into a split directory | Only the file's shard marked that directory, once it had learned of the name | The partition marks itself when it gets another shard's file from another directory. Needs version 4 |
| Release 0.2.0 has made the link | That release sets no marks | Each shard records its last inode number when it first runs this release, and older directories count as marked |

The first fix of the first case counted a partition with an unconfirmed new name as marked. A name that was delivered and confirmed
between the checks of two partitions escaped that. It remains for clusters before version 4.

The test of that race at first also passed without its fix. Its paused mount had no write lease in the home shard, so nothing was delayed.
With one, a delay of 3 s repeated the home shard's check, which then found its own mark. With 0.95 s the test fails without `ReceiveEntry`.

A scan that sets the missing marks was not built: it would read every inode of the cluster.

**Cost.** The removal of a tree from before the upgrade, or with a split directory into which files were moved, waits for the
deletion. That took 58 s for 837,550 names [when it was measured](../tree-removal.md).

**Tests.** `link_count_is_exact_after_the_removal_of_a_split_directory_that_has_just_got_the_link`,
`link_count_is_exact_if_a_moved_name_is_counted_between_the_checks_of_two_partitions`.
