# A replayed unlink removed a file that another mount had just saved

**Found by** an independent test of recorded histories, run by a model. It took a paused writer, a `chmod` on another mount, and a
cut of that mount around its `unlink`. No call failed, and no mount was fenced.

**Cause.** A commit keeps the time of its write. That was before the `chmod`, so the ctime stayed, and a replay compares only ctimes.

**Fix.** A commit that would not raise the ctime gives it the shard's time. The mtime is still that of the write.

**Cost.** If [another mount](close-changed-a-shown-ctime.md) changes a file between a write and its commit, the ctime changes once more at the commit.

**Test.** `commit_of_a_write_that_precedes_a_chmod_raises_the_ctime`. The first test,
`replayed_unlink_keeps_a_file_whose_last_commit_has_an_older_write`, also passes without the fix.

**The finder's script** no longer reaches its trigger with the default settings, because the `unlink` now
[waits for its commit](silent-mount-hid-completed-changes.md). That is no pass. It passes on a cluster with `unowned_write_back = true`.
