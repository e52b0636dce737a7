# A paused relay delivered a commit of a former lock holder

**Found by** an independent test of recorded histories, run by a model. A lock's holder reached only one metadata node, which relayed its
requests. That node was paused for 31 s, and another mount took the lock and saved its files. The node then forwarded the first holder's commits.

**Cause.** The paused node's kernel had acknowledged the requests, so [the limit on retransmissions](retransmitted-commit-of-former-holder.md)
did not apply.

**Fix.** A server that has not run for 10 s closes its connections without starting another request. That also covers a paused leader that
nobody could replace. A request cannot wait in a connection that was not yet accepted, since it follows the handshake.

**Cost.** Peers reconnect after such a pause. Those with a call in flight already did.

**Left.** A pause between reading and forwarding a request, and a pause with stopped clocks. Neither was reproduced. Only a check of the lock's
session by the other shards would end them.

**Test.** `request_that_waits_through_a_long_pause_of_the_server_is_discarded`.
