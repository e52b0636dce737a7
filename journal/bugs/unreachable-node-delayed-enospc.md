# One unreachable storage node delays `ENOSPC` by a minute

**Found by** an independent test of the core, run by a model. On a full cluster, each `write` of a mount with a broken link to one
storage node took 56 s to fail. 0.3.0 has the bug too.

**Cause.** The mount asked the nodes for their space, and waited 10 s for the silent one. Its marks of the full nodes last 1 s, so it then
tried the write again, until the deadline for garbage collection.

**Failed attempt.** The mount skipped the nodes that it knew to be silent. In 6 of 10 fills, `ENOSPC` then took at most 1.5 s. The other
4 ended with `EIO`, two of them at once after everything was deleted. If only the silent node would complete a placement, the write waits for
that node and reclaims no space. The change was undone.

**Second attempt.** The mount renewed its marks after the wait if no node had garbage. 5 of 40 seeds still took 55 s, because each retry left garbage on the nodes with room.

**Fix.** The mount sets the marks after each round, and a node that has not answered is left out of the later rounds of that write. While the others have garbage, a placement that needs
such a node does not end the wait. So a refusal waits for the silent node once, for at most half of `request_timeout`.

**Test.** `full_cluster_refuses_a_write_in_time_with_an_unreachable_node`.
