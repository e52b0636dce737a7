# The `kernel-files` workload ignored wrong bytes after any failed call

Found by a model in a review of the history. A failed `open` or `read`, even a later one, excused every wrong byte in that file.

**Cause.** The check had been relaxed because another thread's `fsync` can consume the error of a lost write.

**Fix.** At a wrong byte the workload closes a duplicate of the descriptor, which reports a loss without clearing it. The
run fails unless that `close` or an earlier `fsync` has failed.
