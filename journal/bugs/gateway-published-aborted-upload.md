# An aborted multipart upload replaced a later upload

**Found by** an independent test by a model. An abort got 204 during a completion, which then published the object, in 31 of 36 attempts.

**Cause.** The completion looked for its upload only at its start.

**Fix.** The object is [renamed out of the upload's directory](../gateway.md#the-end-of-a-multipart-upload), which the abort removes.

**Test.** `either_the_abort_or_the_completion_of_an_upload_succeeds`.
