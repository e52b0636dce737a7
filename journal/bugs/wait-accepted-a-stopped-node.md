# `wait` with a client certificate accepted a stopped node

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** The controller probes no node for a client. `wait` confirmed the health for 2.5 s, and a silent node counts as up for 3 s.

**Fix and cost.** With a client certificate, `wait` confirms it for 6 s.

**Test.** `wait_with_a_client_certificate_notices_a_stopped_node`, which failed 1 of 4 runs without the fix.
