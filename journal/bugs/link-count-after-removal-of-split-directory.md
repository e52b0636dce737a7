# A link count lagged after `tree remove` of a split directory

**Found by** a model that read the journal. A file with several links was moved into a split directory, whose tree was
removed within half a second. The file's other name then showed the old count.

**Cause.** The removal waits for its deletion only if a directory is marked. The shard of the file marks a split
directory when it learns of the name, which is sent in the background.

**Fix.** A partition with an unconfirmed new name counts as marked. So a removal directly after a rename between shards
in a split directory waits for the deletion. Marking at each such rename was not built, because it would delay the
removal of every busy build directory. A name that is delivered and confirmed between the checks of the two partitions
can still escape.

**Test.** `link_count_is_exact_after_the_removal_of_a_split_directory_that_has_just_got_the_link`.
