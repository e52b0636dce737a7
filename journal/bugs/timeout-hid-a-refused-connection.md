# A timeout could hide why a connection was refused

**Found by** `node_does_not_join_a_cluster_whose_previous_upgrade_is_incomplete`. In 1 of 4 runs under load, a command printed "request timed out"
instead of the refused version.

**Cause** (by reading). A call to a leader returns its last error. An attempt that starts just before the deadline gets only the remaining time, and its
timeout replaced the error of all earlier attempts.

**Fix.** A failed connection stays the result if the attempt that timed out began in the second half of the call.

**Test.** That one. No test forces the timing.
