# One refused change fenced a whole restricted mount

**Found by** an independent test of permissions, run by a model. Moving a job's directory out of the subtree, a `chmod` of an
ancestor, or a create 2,049 directories deep gave every user of the mount `EIO`. So did `chgrp` and `chmod g+s` of
one file, because the node checks all operations of a log against the state before it.

**Cause.** None of these recalls the write leases below it. The mount kept logging changes, and the node refused the log and its
replay for the certificate's scope.

**Fix.** A mount with `--subtree` or `--squash-root` takes no write lease, so the call itself is refused. Letting the lease
authorize the log was rejected: calls would succeed in a directory after its move out of the subtree has returned. Recalling the
leases first would need the scopes and ancestors of all leases in all shards at each move and `chmod` of a directory.

**Cost.** On such mounts each create, removal and attribute change waits for its commit, as with `exclusive_leases = false`.

**Test.** `directory_that_leaves_the_subtree_fences_no_restricted_mount`.
