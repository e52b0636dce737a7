# A gateway confirmed uploads into its former root

**Found by** an independent test by a model. The served directory was restored from a snapshot while the gateway ran.

**Cause.** The path was resolved once, at the start.

**Fix.** Each resolution starts at the root of the file system. Leases cover those lookups. An absent root gives 503, also for the health check.

**Test.** `gateway_serves_the_directory_that_replaces_its_root`.
