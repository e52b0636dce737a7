# Stored metadata outlasted a write on a mount

**Found by** an independent test by a model. rclone took the old mtime from the user metadata, and kept its old local bytes.

**Cause.** Only the digests were bound to the content version.

**Fix.** The headers are dropped too if the record has the file's inode id and another version. A copy has another id, so its record cannot be checked.
It keeps its headers, because a restored snapshot would otherwise lose all user metadata.

**Test.** `write_on_a_mount_discards_the_stored_headers_but_a_copy_keeps_them`.
