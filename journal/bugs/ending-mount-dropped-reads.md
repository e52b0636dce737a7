# Expiry removed files that a mount had read just before it restarted, stopped or died

**Found by** independent tests by a model. With `--expire-unused 30s`, a pass removed 885 of 3,000 files that were read during three runs of `restart-mount`,
and 500 of 500 that were read before a `SIGTERM` in an outage of 3 s.

**Cause.** Reads wait in the mount's memory. Its last flush ended silently after 2 s, and a restart ran it before the calls were paused.

**Fix.** A restart passes the pending reads to the next process. In all other cases the session expires or is abandoned, and a pass [assumes the reads](../expiry.md#lost-reads).

**Tests.** `next_process_of_a_mount_reports_…`, `read_counts_although_its_mount_stops_…`, `read_just_before_the_death_of_its_mount_…` and `repeated_deaths_of_mounts_…`.
