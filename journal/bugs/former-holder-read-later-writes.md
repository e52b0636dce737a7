# A lock's former holder read the next holder's writes

**Found by** a model, while it fixed the [writes of such a holder](former-holder-passed-other-shards.md). A mount was paused with stopped clocks, and another took its lock. Until its next
renewal, the first one read the second one's writes.

**Cause.** A read of a newer version verified the locks only if their term had ended by the mount's clock.

**Fix.** A query that can show a file's version names the mount's session, and a barrier or the end of that session [ends the terms](../lock-barriers.md#reads).

**Tests.** `holder_whose_clock_has_stopped_reads_no_write_…` and `holder_reads_new_versions_without_verifying_its_lock`.
