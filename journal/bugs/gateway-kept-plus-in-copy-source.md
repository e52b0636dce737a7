# A copy of `a b` read `a+b`

**Found by** an independent test by a model. `s5cmd mv` failed for each key with a space, or moved the bytes of `a+b` and deleted `a b`.

**Cause.** s5cmd encodes a space in `x-amz-copy-source` as `+`, and `s3s` only decodes percent signs. Reports against the AWS SDKs show that S3 needs `%2B` for a plus sign there.

**Fix.** The gateway parses the header itself, with `+` as a space. Trying both readings was rejected, because the result would depend on which objects exist.

**Test.** `plus_sign_in_the_source_of_a_copy_is_a_space`.
