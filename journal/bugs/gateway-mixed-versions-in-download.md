# A download mixed old and new bytes under one ETag

**Found by** an independent test by a model. A mount overwrote the file in place during the download.

**Cause.** Each chunk was read from the newest version.

**Fix.** After each chunk, and after a copy, the gateway compares the open file's `data_version`, which needs no message. If that differs, it asks the shard
whether the range has changed, and fails if so. Failing for each new version would have ended the download of any growing log.

**Test.** `download_fails_if_its_remaining_bytes_are_overwritten_but_not_after_an_append`.

**Regression.** Its tester found that the download of a file that had only grown was cut after 32,768 other changes in its shard, because each chunk asked for the changes since the
first version. A download now asks about its whole rest, and continues from the version that it has verified.
The test is `download_of_an_appended_file_outlasts_the_recent_changes_of_its_shard`.

A client that stalled for that many changes was still cut off, because extents that fit into the inode have one version. Now a download keeps the extents of its first chunk's
version. If the shard cannot rule out a change of a chunk, the gateway reads it from those too, and compares. An overwritten download therefore ends at the changed chunk, and
not at the next one. The test is `stalled_download_of_an_appended_file_…`.
