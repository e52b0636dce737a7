# A simulator workload took the loss report of another

**Found by** seed 14 with owned trees, after a change of the schedules: a step of `Files` failed with `EIO` within the limits.

**Cause.** This is a bug of the test. `Files` creates and removes the source of a copy in the root, and synced that directory. `KernelFiles` can have a
store refused on the same mount, which [each directory above it reports once](../unreported-losses.md).

**Fix.** The workloads drain the root's log instead of syncing it. No further error is accepted. The seed then passed on the same commit.
