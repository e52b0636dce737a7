# `cp -p` into s3fs failed

**Found by** an independent test by a model. Release 0.5.0 did not have it.

**Cause.** The [list of implemented headers](gateway-ran-unknown-operations.md) had `x-amz-metadata-directive` only for `CopyObject`. s3fs also sends it with uploads.

**Fix.** Each operation that creates an object accepts it. Without a source it has no effect to ignore.

**Test.** `upload_without_a_source_accepts_a_metadata_directive`.
