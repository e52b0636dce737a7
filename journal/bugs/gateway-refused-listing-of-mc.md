# `mc mirror --preserve` copied nothing

**Found by** an independent test by a model. MinIO's client printed one error and exited with 0. Release 0.5.0 did not have it.

**Cause.** The [list of implemented parameters](gateway-ran-unknown-operations.md) lacked MinIO's `metadata` of `ListObjectsV2`.

**Fix.** The gateway accepts it. It only asks a read for more fields, and the client works without them.

**Test.** `listing_accepts_the_parameter_of_mc_mirror`.
