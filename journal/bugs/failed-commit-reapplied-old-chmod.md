# The `chmod` of a failed commit replaced a later one

**Found by** an independent test of recorded histories, run by a model. A mount wrote a file, set mode 644 and was cut off. Another
mount set mode 600 and saved a secret. When the first returned, the mode became 644, and nothing was fenced.

**Cause.** Permissions that had joined the data of a failed commit were sent again alone, without a condition or a time limit.

**Fix.** Each such attempt first reads the inode. If its ctime is after the `chmod` and the permissions would change, the mount is
fenced, as after a conflict in a replay. The check and the commit are two requests, so a `chmod` between them is still replaced, as
by any `chmod` that joins uncommitted data.

**Cost.** Any change of that file by another mount during the outage fences the mount.

**Test.** `chmod_of_a_failed_commit_replaces_no_later_one`.
