# Simultaneous page faults on many grown files stall and lose stores

Found by an independent test of the mount, run by a model.
300 processes stored to another mount's appends at once, each in its own file. Two runs lost 148 and 24 of 1,200 stores after `msync`
returned 0, and over 200 faults in each took 2 to 5 s. Serialized faults lost none. The stall is a regression of
[raising the size during a READ](store-to-remote-append-was-lost.md): before it, 111 stores were lost and no fault exceeded 0.18 s.

**Cause.** Each notification blocks one of 64 pool threads until its READ ends, and those of further READs were queued behind them.
After 2 s, a READ returned its bytes without the size.

**Fix.** While 32 notifications are in the pool, each further one about pages gets its own thread. The READ waits for `request_timeout`,
since a busy machine alone can exceed 2 s. Two runs then lost none of 1,200 stores. Their longest faults took 1.4 and 2.5 s, with a test
build at a load average above 100.

**Cost.** Up to one thread per blocked notification.

**Tests.** `blocked_notifications_do_not_delay_a_later_one` and `concurrent_stores_to_remote_appends_of_many_files_are_saved`. The second
showed the loss in 6 of 20 runs before the fix. It ignores failed calls: at a load average near 400, a first version got `ESTALE` from one
`open`, for an unknown reason.
