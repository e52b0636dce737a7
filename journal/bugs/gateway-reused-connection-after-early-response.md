# An early response broke the next request of its connection

**Found by** an independent test by a model. After a 412 before the body, boto3's next request sometimes got 400. After an empty upload, its versions before 1.44 waited for 60 s.

**Cause.** hyper took the next request for the omitted body. For an empty body it sends no `100 Continue`, which those versions mishandle.

**Fix.** Both responses have `Connection: close`. The gateway then discards the body for up to 10 s, so that a client that still sends gets the status.

**Test.** `response_closes_its_connection_unless_the_body_has_been_read`.
