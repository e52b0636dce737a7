# Pages without a lease mixed a store with an earlier write

Found by an independent test of the clients, run by a model. It is the [mixture](mapped-store-mixes-with-earlier-write.md) of a store with
another mount's completed write, in sequential calls: after a `write` had filled the page (4 of 4 runs), or after `restart-mount` (3 of 3).

**Cause.** Only a READ and the periodic check took the lease of a file's pages. A `write` of a whole page needs no READ, and a
restart keeps the pages but not their leases.

**Fix.** A cached write drops the pages that it has filled unless the mount has the lease. Taking it there was not built: each new
file would wait for a log entry. After a restart, calls wait until the mount has leased and revalidated its mappable files.

**What remains.** A commit during the restart does not wait for that mount, as for a silent one.

**Cost.** Whole pages that are written through `O_RDWR` in a file's first second are not cached, and each such write sends a
notification. A restart delays calls by a lease and a query for each such open file, 16 at a time and for at most 2 s.

**Tests.** `store_to_a_page_that_a_write_has_filled_replaces_the_bytes_of_another_mount` and
`store_after_a_restart_replaces_the_bytes_of_another_mount`.
