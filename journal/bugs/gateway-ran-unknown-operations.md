# Unknown S3 operations emptied or deleted objects

**Found by** an independent test by a model. `RenameObject` emptied its target, and `DeleteObjectAnnotation` deleted the object, both with success.
The holder of a version 2 link for a part could replace the object, by moving `uploadId` into the value of `partNumber`.

**Cause.** `s3s` routes an unknown query to the plain operation of its method, and the gateway had only a list of refused headers.

**Fix.** Each operation has a list of its parameters and `x-amz-*` headers, and everything else gets 501. Plain HTTP refuses them for `PUT` and `DELETE` too.
Three inputs that common clients send were implemented instead: `max-buckets`, `fetch-owner` and `Range` on `HeadObject`.

**Test.** `unimplemented_operations_parameters_and_headers_change_nothing`.
