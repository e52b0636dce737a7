# Stored metadata outlasted a write on a mount

**Found by** an independent test by a model. rclone took the old mtime from the user metadata, and kept its old local bytes.

**Cause.** Only the digests were bound to the content version.

**Fix.** The headers are dropped too if the record has the file's inode id and another version.

A copy has another id, and dropping its headers would lose all user metadata of a restored snapshot. So the record also has the size and the mtime of the upload. A short object is
created together with its record, before its mtime is known. For a copy of up to 256 KiB the gateway therefore compares the MD5 digest, at the cost of one read per request.

**Tests.** `write_on_a_mount_discards_the_stored_headers_but_a_copy_keeps_them`, `copy_keeps_the_stored_headers_only_with_the_uploaded_bytes`.
