# A hard link kept the extents of a deleted snapshot

**Found by** an independent test of the clients, run by a model.

**Symptom.** With `--local-writes`, a file with two links gave `EIO` in a live snapshot after the deletion of the previous one.

**Cause.** An unchanged hard link has one node id in all snapshots, although each has its own copy of the short extents. The cache of partly read files had only that id as its key.

**Fix.** The key includes the image.

**Cost.** One more search of the views per READ.

**Test.** `linked_file_is_readable_after_the_deletion_of_the_previous_snapshot`.
