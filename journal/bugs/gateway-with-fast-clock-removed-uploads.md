# A gateway with a fast clock removed all running uploads

**Found by** an independent test by a model. A second gateway started with a clock that was two days ahead.

**Cause.** The sweep compared the cluster's ctime with the machine's wall clock.

**Fix.** It [measures how long it has seen the same parts](../gateway.md#the-end-of-a-multipart-upload), on the monotonic clock.

**Test.** `gateway_with_a_fast_clock_removes_no_running_upload`, `abandoned_upload_is_removed_although_no_gateway_runs_for_its_timeout`.
