# A client lost the error of a late completion

**Found by** an independent test by a model. boto3 reported status 500 without a code for a completion that failed after 10 s. Release 0.5.0 did not have it.

**Cause.** Such a response has begun with an XML declaration, and `s3s` 0.14 starts the error with another one.

**Fix.** The gateway removes each declaration but the first from a streamed response to `POST`.

**Test.** `late_failure_of_a_completion_is_one_xml_document`.
