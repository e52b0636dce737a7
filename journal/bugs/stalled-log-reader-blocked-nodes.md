# A stalled reader of the log blocked a node

**Found by** an independent test of the core, run by a model.

**Symptom.** While nothing read the standard error of the controller's leader, no rebuild started, and some calls failed.

**Cause.** Each task that logged blocked on the full pipe, while the other tasks kept the leadership.

**Fix.** A line waits up to 100 ms for `poll`, and is then dropped and counted. Later lines do not wait until one has been written. A writer thread was
rejected, because an exit, an abort and the `execve` of a mount would lose its queue.

**Cost.** One `poll` per line, and the lines during a stall. By reading, a log file on a hung disk still blocks, and so can a pipe that several processes fill at once.

**Tests.** `stalled_log_reader_blocks_no_node` and `log_continues_on_a_new_line_after_a_stall`.
