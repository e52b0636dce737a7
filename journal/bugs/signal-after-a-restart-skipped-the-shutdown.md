# A signal directly after `restart-mount` skipped the shutdown

Found by an independent test by a model, in 14 of 14 tries within about 3 ms of the command's return.

**Cause.** The new process answered requests before it had installed its signal handlers. A new mount had the same gap.

**Fix.** The handlers precede the first reply.

**What remains.** A signal between the `exec` and the connection to the cluster still ends the process. The previous one has committed the open files by then.

**Test.** `signal_directly_after_a_restart_stops_the_mount_in_order`.
