# A pause of a mount failed its accepted writes

Found by an independent test of the mount, run by a model. After a pause of 23 s, which is less than `session_timeout`, 7 of 8
writers got `EIO` from a healthy cluster.

**Cause.** The deadlines of uploads and mutations counted the time for which the process was stopped.

**Fix.** `retry_after_pauses` notices a timer that is a second late, postpones the deadline by the pause and repeats the
call. It wraps uploads, mutations (under the same sequence number), space grants, and reads of data and metadata.
At first it covered only the fragment reads, and missed a pause while the extents were fetched.
A clock that stands still in a pause was not an option, because leases need the real one.

**Test.** `pause_of_the_client_beyond_the_request_timeout_fails_no_call`.
