# A finished truncation refused a later store

**Found by** 2 of 560 simulator seeds, in which `fsync` got `EIO` on a file that only one mount had written.

**Cause.** The caller of an extending `ftruncate` or of a hole zeroes pages after its reply, so the mount remembers that range until the next request under the inode lock.
A program that only stores and closes sends none. After the next `open`, a page fault found stored bytes in that range and waited for the lock. An extending `write` held it and waited
for that page, so the fault gave up, and the page became doubtful.

**Fix.** The RELEASE of the call's handle shows that the call has returned.

**What remains.** The same race needs the page to be dropped while that descriptor is open, or a `truncate` by path. The error is reported, and nothing saved is lost.

**Tests.** `store_beside_an_extending_write_is_saved_after_an_earlier_open_has_zeroed_its_page`, and `known_issue_store_beside_an_extending_write_…` for the open descriptor.
