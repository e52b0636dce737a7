# A documented counter was absent until its first event

**Found by** `every_metric_in_the_alerts_the_dashboard_and_the_manual_is_exported`, which failed once
[write-back](silent-mount-hid-completed-changes.md) was limited to owned trees.

**Cause.** `stripefold_metadata_file_lease_waits_total` was not among the counters that a node exports from its start. The test had
passed only because its grants of write leases happened to wait for a file lease.

**Fix.** The counter is in that list. The test is unchanged.
