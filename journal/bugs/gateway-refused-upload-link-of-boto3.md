# boto3's upload link with a content type got 501

**Found by** an independent test by a model. Release 0.5.0 did not have it.

**Cause.** A link of signature version 2 repeats `content-type` and `content-md5` in its query, and the [list of implemented parameters](gateway-ran-unknown-operations.md) lacked them.

**Fix.** Such a parameter is accepted if the request has a header with the same value, so its effect is never ignored.

**Test.** `parameter_can_repeat_a_content_header`.
