# A direct read into a mapping was lost although no page was outdated

**Found by** an independent test by a model: after a completed append or `copy_file_range` of the same mount, and when repacking revoked the file's lease.

**Cause.** The kernel drops even a page that a direct read has pinned. The mount did not count those two changes as its own, so the next check dropped all pages.
It also dropped them at every revocation.

**Fix.** An append counts if the commit has put it where the kernel has, and a copy if its call succeeds. The shard had omitted the previous version from the reply to a copy. At a revocation the mount fetches the inode while the kernel
writes back. If the data is unchanged, also under a new lease, the pages stay.

**Cost.** One query for each revocation of a file with mapped pages.

**What remains.** The pages are still dropped if the shard takes over an eighth of `lease_term` to answer, or a check overtakes the reply to an own commit.

**Tests.** `completed_append_keeps_…`, `completed_copy_keeps_…`, `repacking_keeps_the_pages_…`.
