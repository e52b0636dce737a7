# `tree remove` waited for a transaction without a driver

**Found by** seed 11 of the simulator, after an unrelated change of timing. It came with the
[deletion of a single tree](link-count-after-removal-of-split-directory.md).

**Cause.** The request's timeout cancelled a proposal. The entry was applied and started a transaction that drops links, but the proposer
starts its driver. Each later removal with hard links in that shard waited for it, until the next leader.

**Fix.** The deletion runs in its own task, and checks the deadline between its steps. It has no cost. `Leader::propose` still relies on each
caller to await it; handling the events of a dropped proposal would end this kind of bug.

**Test.** `seeds_0_to_14_keep_the_promises` failed without the fix. There is no directed test, so a change of timing can hide a regression.
