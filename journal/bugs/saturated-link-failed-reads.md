# A saturated link failed concurrent reads

**Found by** an independent test of the core, run by a model. With no fault, 64 direct readers behind 100 Mbit/s got `EIO` for 9 to 30 of
their 64 files of 9 MiB. 0.3.0 failed 6.

**Causes.**

1. A prefetch was evicted after 1 s even if it was still running. Its response occupied the link anyway, and the reader requested the same
   bytes again. So `read_ahead_size` did not bound the queue.
2. A read timed out once its node had answered a much later request, which stands for a stalled disk. But a node with a full send queue
   takes the waiting requests at once and answers them in any order. This cause is from reading the code.
3. A read asked each source once, and nothing again after its deadline. In a long queue, a rolling restart failed more than m sources
   one after another.

**Fix.** Only a prefetch that has ended is evicted, and no earlier than twice its duration after its start. A node that delivers the data of
other reads causes no timeout by reordering, and is asked again up to 8 times, whatever the deadline.

**Failed attempt.** The fixes of 2 and 3 alone. In the simulator, 32 readers at 4 MB/s still took over twice the minimum time, and one seed of
two failed. The fix of 1 alone was not tried.

**Cost.** While `read_ahead_size` is full and its oldest prefetch runs, no further one starts. A read that hangs on disks that serve other
reads fails after 8 times `request_timeout` per attempt, and not after half of it.

| Real mount behind `tc tbf` | Failed files | Bytes on the link for 0.60 GB |
|---|---|---|
| Before; 4 runs | 9 to 30 | 0.94 to 1.02 GB |
| After; 2 runs | 0 | 0.77 to 0.79 GB |

**Tests.** The loads of `saturated_link_fails_no_queued_read_and_carries_few_unused_bytes` and `rolling_restart_fails_no_queued_read` fail with
a timeout without the fix. `queued_reads_fail_together_in_an_outage` keeps the limit for a real outage.
[Long writes at 2 Mbit/s](slow-link-failed-short-uploads.md) have another cause, and still fail.
