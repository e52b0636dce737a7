# State files failed two commands

**Found by** an independent test by a model. `revoke-certificate` exited with 1 in a read-only directory, and `tree import --update` got `EDQUOT` for a tree that exactly fitted its inode quota. Release 0.5.0 completed both.

**Cause.** The first could not append to `revoked-certificates.txt`. The lock file of the second took one inode.

**Fix.** The first warns and prints the line to add. The second repeats the copy without its lock file after `EDQUOT`.

**Test.** `revocation_that_cannot_be_recorded_…`, `update_completes_a_tree_that_exactly_fits_…`.
