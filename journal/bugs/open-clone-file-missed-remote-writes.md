# An open file in a clone missed other mounts' writes

**Found by** an independent test of clones and snapshots, run by a model. After another mount had saved a write, 97 of
100 reads through an open descriptor returned older bytes. Two mounts that appended in turns kept 51 of 100 records.

**Cause.** A file that keeps being found unchanged gets a lease of its data. The client took the id of the file for that
of an unchanged directory, and implied the lease from the tree lease. A commit revokes a data lease only from recorded
holders, so it never revoked this one.

**Fix.** A data lease is always requested from the shard. That costs the two log entries that such a lease costs outside
a clone. Revoking the key at each first commit would have covered older mounts too, but it marks each changed file like
a directory, and leaves leases that their holders never release.

**Test.** `open_file_of_a_clone_sees_each_commit_of_another_mount`.
