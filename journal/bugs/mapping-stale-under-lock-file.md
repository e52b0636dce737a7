# A mapping stayed stale under a lock on another file

Found by an independent test of the mount, run by a model. Two mounts incremented a counter under a separate lock file, and
read it through a read-only mapping. Half of the increments were lost.

**Cause.** A lock refreshed only the kernel's pages of the locked file, and a mapping reads without a request.

**Fix.** After a grant from a shard, a lock refreshes every open file that can have pages. Concurrent locks share that pass.
A lock whose grant the mount already had needs none, because no other mount has held it since.

**Cost.** Such a lock takes a query for each open file that no lease covers, 16 at a time. It fails with `EIO` if the shard
of one of them is unavailable.

**Test.** `lock_of_another_file_refreshes_a_read_only_mapping`.
