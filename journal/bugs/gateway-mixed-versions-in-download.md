# A download mixed old and new bytes under one ETag

**Found by** an independent test by a model. A mount overwrote the file in place during the download.

**Cause.** Each chunk was read from the newest version.

**Fix.** After each chunk, and after a copy, the gateway compares the open file's `data_version`, which needs no message. If that differs, it asks the shard
whether the range has changed, and fails if so. Failing for each new version would have ended the download of any growing log.

**Test.** `download_fails_if_its_remaining_bytes_are_overwritten_but_not_after_an_append`.
