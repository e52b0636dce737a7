# `mc mirror --preserve` copied nothing

**Found by** independent tests by a model. MinIO's client printed one error and exited with 0. Release 0.5.0 did not have it.

**Cause.** The [list of implemented inputs](gateway-ran-unknown-operations.md) lacked MinIO's parameter `metadata` of `ListObjectsV2`. After that was fixed, its `x-amz-tagging-directive` failed each download.

**Fix.** The gateway accepts both. They only ask a read for more fields, and the client works without them.

**Test.** `listing_accepts_the_parameter_of_mc_mirror` and `download_accepts_the_tagging_directive_of_mc`.
