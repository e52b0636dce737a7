# A signal that a debugger suppressed gave `EINTR`

**Found by** an independent test by a model. After Ctrl-C and `continue`, a waiting `rename` failed with `EINTR` and took effect.

**Cause.** A pending signal with the default action counted as fatal, but a tracer can discard it.

**Fix.** For a traced thread only `SIGKILL` is fatal. Another signal takes effect when the call returns.

**Test.** `fatal_signal_that_a_debugger_suppresses_fails_no_call`.
