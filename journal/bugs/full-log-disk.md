# A full log disk aborted mounts and nodes

**Found by** an independent test of durability, run by a model. With its log on a full file system, a mount ended with
`SIGABRT` at its next log line, and three metadata nodes did so one after another.

**Cause.** `tracing_subscriber` reports a failed write with `eprintln!` on the same descriptor. That panics, and the panic
hook aborts.

**Fix.** The logger drops such a line. The last message of `main` had the same mistake. No other `eprintln!` is in a
long-running process. The cost is that lost log lines are not reported.

**Test.** `full_log_disk_ends_no_node`.
