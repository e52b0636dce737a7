# `mc pipe` got `BadDigest` for correct data

**Found by** an independent test by a model.

**Cause.** MinIO's clients complete an upload with the checksum of the parts' checksums, without a type or a suffix. The gateway took it for that of the whole object.

**Fix.** Without a type, a value that equals the composite checksum of all parts is accepted. Any other must be the object's.

**Test.** `checksum_of_a_completion_without_a_type_can_be_composite`.
