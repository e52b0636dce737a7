# A small write waited for seconds behind a stream

Found by a model in a benchmark of many mounts, where a small write waited 3 s.

**Cause.** A call that found the session's space grant exhausted polled with a growing backoff, while a stream on the
same mount took each renewed grant.

**Fix.** Waiting calls are served in order. After 500 ms a call leaves the queue, so that in an outage each has its own
deadline.

**Test.** `write_that_waits_for_a_small_grant_is_not_overtaken_by_streams`.
