# A signal directly after `restart-mount` skipped the shutdown

Found by an independent test by a model, in 14 of 14 tries within about 3 ms of the command's return.

**Cause.** The new process answered requests before it had installed its signal handlers. A new mount had the same gap.

**Fix.** Installing the handlers before the first reply left the time from the `exec` to the connection to the cluster. Now all threads block both signals,
and the mount reads them from a `signalfd`, so a signal stays pending across the `exec`.

**Rejected.** Blocking them only around the `exec`: another thread's handler could still consume a signal that the next process never sees.
Blocking them for any binary: a mount that returns to 0.5.0 would ignore `SIGTERM` for good. So the check of the new binary announces its support.

**What remains.** A restart from or to 0.5.0 has the gap.

**Tests.** `signal_directly_after_a_restart_…`, `signal_during_a_restart_stops_the_mount_in_order`, `each_thread_of_a_mount_blocks_sigterm` and `restart_unblocks_the_signals_…`.
