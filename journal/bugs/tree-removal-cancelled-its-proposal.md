# `tree remove` waited for a transaction without a driver

**Found by** seed 11 of the simulator, after an unrelated change of timing. It came with the
[deletion of a single tree](link-count-after-removal-of-split-directory.md).

**Cause.** The request's timeout cancelled a proposal. The entry was applied and started a transaction that drops links, but the proposer
starts its driver. Each later removal with hard links in that shard waited for it, until the next leader.

**Fix.** A proposal that is dropped early continues in a task, so its events are handled whatever its caller does. That costs one
allocation per proposal. It replaces the first fix, which moved only this caller into a task. Handling the events where the entry is applied
was rejected: they take the lock of the session timers, whose holders read the shard's state.

**Test.** `cancelled_proposal_of_a_deletion_drops_its_links`.
