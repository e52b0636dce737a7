# A rename into a former child fails with `EINVAL`

**Found by** an independent test of the mount, run by a model. Another mount moves a working directory out of its parent, and the process
then moves that parent into its working directory. 0.3.0 has the bug too.

**Cause.** The kernel still has the working directory below the source, and refuses the cycle without a RENAME request.

**Open.** No fix was tried. [No notification moves a dentry](../fuse-limits.md); a path walk to the new name on this mount does.

**Test.** `known_issue_directory_moves_into_its_former_child`.
