# Another process's `syncfs` consumed the error of a lost write

Found by an independent test of the mount, run by a model. After a write was lost in an outage, any user's `sync -f` got the
error, and the writer's `syncfs` then returned 0.

**Cause.** The mount kept one error, and gave it to the first SYNCFS, even to that of `sync`, which has no result.

**Fix.** Linux reports such an error once to each descriptor that was opened before its first report. SYNCFS names no
descriptor, so the mount reports it once to each process that had started by then. A hidden caller gets it while the file is
open for writing, after which its `close` has reported it.

**Cost.** A long-lived process gets the error once even through a descriptor that it has opened later.

**Test.** `syncfs_reports_a_loss_once_to_each_earlier_process`.
