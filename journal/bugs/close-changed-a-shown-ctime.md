# `close` changed a ctime that `stat` had shown

**Found by** an independent test of the mount, run by a model: a `write`, then `setxattr` or the `unlink` of another hard link, `stat`, `close`
and `stat` on one mount, in 40 of 40 runs. 0.3.0 did not have it.

**Cause.** [Each commit raises the ctime](commit-left-ctime-unchanged.md), and those calls overtook the buffered write.

**Fix.** They commit the file first, as `link` and `rename` do. So does a rename over another hard link.

**Cost.** One more commit for such a call on a file with buffered writes. In a storage outage, the call therefore waits for
`request_timeout`, and `setxattr` fails.

**What remains.** The commit still raises the ctime after a change by another mount, to which the write is new, after the removal
of the last name, and for the target of a `RENAME_EXCHANGE`.

**Test.** `close_keeps_the_ctime_of_a_change_that_follows_a_write`.
