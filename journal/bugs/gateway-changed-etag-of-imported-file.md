# The ETag of an unchanged file of an import changed

**Found by** an independent test by a model. `If-Match` got 412, and boto3's downloads failed once a mount created another file in the directory.

**Cause.** An inode that a client reads from an image has `data_version` 0, and gets a log index when its shard stores it.

**Fix.** The gateway has the shard store the inode before it uses the version. That costs a request per such file, and the metadata of its directory.
Keeping version 0 in the shard was rejected, because mounts take 0 in the result of a commit for a new file.

**Test.** `unchanged_file_of_an_import_keeps_its_etag`.
