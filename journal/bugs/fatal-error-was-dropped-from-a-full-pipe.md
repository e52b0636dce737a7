# A running node dropped its fatal error if the log pipe was full

**Found by** an independent test of the fix for a [stalled log reader](stalled-log-reader-blocked-nodes.md), run by a model.

**Symptom.** A removed node exited, and its log did not say why.

**Cause.** The logger dropped that line like any other.

**Fix.** It doubles the capacity of a full pipe first. Waiting for the reader was rejected: the other threads of a node whose disk has failed
would serve meanwhile.

**Cost.** None. A full socket, or a pipe at the system's limit, still loses the line.

**Test.** `running_node_logs_its_fatal_error_to_a_full_pipe`.
