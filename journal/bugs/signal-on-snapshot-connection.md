# A fatal signal did not end a call on a snapshot connection

A known limit, listed by a model's review of the documents. With the storage nodes paused, a killed direct read of a view
exited only at its timeout.

The connection ignored signals. A request that has to wait now polls `/proc` for a fatal one, as those of the mount do.

**Open:** a caller that `/proc` does not show, on either kind of connection. INTERRUPT does not name its signal, and the
kernel waits for the reply even after SIGKILL. Answering each INTERRUPT would fail calls for handled signals.

Test: `fatal_signal_ends_a_call_on_a_view_in_an_outage`, and for the rest
`known_issue_fatal_signal_ends_a_call_from_another_pid_namespace_needs_root`.
