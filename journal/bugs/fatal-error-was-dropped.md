# A paused reader of the log lost the fatal error

**Found by** an independent test of the servers, run by a model.

**Symptom.** With `--log-format json` and a full pipe whose reader paused for 3 s, a node exited without its error message.

**Cause.** The [fix for stalled readers](stalled-log-reader-blocked-nodes.md) dropped that line like any other, which was a regression.

**Fix and cost.** The exit waits up to 10 s until standard error is writable.

**Test.** `fatal_error_reaches_a_paused_log_reader`.
