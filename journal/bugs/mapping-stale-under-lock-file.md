# A mapping stayed stale under a lock on another file

Found by an independent test of the mount, run by a model. Two mounts incremented a counter under a separate lock file, and
read it through a read-only mapping. Half of the increments were lost.

**Cause.** A lock refreshed only the kernel's pages of the locked file, and a mapping reads without a request.

**Fix.** After a grant from a shard, a lock refreshes every open file that can have pages. Concurrent locks share that pass.
A lock whose grant the mount already had needs none, because no other mount has held it since.

**Cost.** Such a lock takes a query for each open file that no lease covers, 16 at a time, and a lookup in memory for each other. It fails with `EIO` if the shard
of one of them is unavailable.

**Test.** `lock_of_another_file_refreshes_a_read_only_mapping`.

**Without a lock,** `sendfile`, `copy_file_range` and read-only mappings of an open file still lag by up to 1 s. The kernel
sends no request for them (`filemap_splice_read`, `filemap_fault`), so only a revocation that drops the pages can end that.
It was not built. Each reading `open` in a busy directory would take a lease, which is two log entries, and each commit would
wait for all readers of its file, or `lease_term` for a dead one. The test is `known_issue_sendfile_of_an_open_descriptor_*`.

**Later.** The same lag remained under a lock whose grant the mount already had, if the writer did not take that lock. Each lock now
refreshes the open files, with the cost above. A cached `flock` and its unlock took 81 us, and 658 us beside 1,000 open files (development build, one run).
The test is `repeated_lock_of_another_file_refreshes_a_read_only_mapping`.
