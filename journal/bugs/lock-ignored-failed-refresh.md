# A lock succeeded although it could not refresh a mapping

**Found by** an independent test by a model. The shard of a mapped file lost its majority. `flock` on a file of another shard returned 0, and the mapping had the bytes from before the lock's last holder.

**Cause.** The refresh ignored each error except two, and an outage gives others. A lock whose refresh failed also stayed held.

**Fix.** It ignores only the errors of a file that has ended for this mount. A failed call returns the owner's locks to their previous state. Dropping the pages in
place of the failure would not do: the kernel would keep its size, and the client would load them from its old version.

**Cost.** While the shard of any open file is unavailable and no lease covers that file, each lock on the mount fails with `EIO`.

**Tests.** `moved_mount_gives_no_old_size_and_no_lock_*`, `undone_request_keeps_the_previous_locks_but_upgrades_none`.
