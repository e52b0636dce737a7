# A temporary tree with another user's directory stayed

**Found by** an independent test by a model. A publication replaced another user's output that had a subdirectory with mode 755. It stayed in the staging directory, where only root could
reach it. A workspace stayed if a container had made a directory in it as root.

**Cause.** A temporary tree is removed with its creator's permissions, and a publication checked only the top directory of its predecessor.

**Fix.** The publication walks the predecessor first, and replaces no target unless it can remove all of it. That costs a listing of each of its directories.
A directory that becomes protected between the walk and the removal still stays.

For a workspace, the command now does what its user could do on a local disk. It removes all that the user may remove, and renames the rest to a private name beside it.
The next job can use the name, and the guide passes `--user` to Docker.

**What remains.** The other user's files stay in the parent directory until root removes them. Each way to end that gives the job's user a new right:

| Option | Why not |
|---|---|
| Remove the tree with root's rights | A user could destroy a protected directory by moving its writable parent into a workspace |
| The same, only for inodes without `is_relinked`, which were created there | It closes that hole, but a user still deletes root's files, as no user can on a local disk |
| Move the rest to a directory of the cluster | It would escape the quota of its parent, and still wait for root |
| A default ACL for the job's user | Every output would inherit it, and `install -d -m 755` masks it |

**Test.** `publication_replaces_only_an_output_that_its_user_can_remove_needs_root`, `workspace_with_a_directory_of_root_frees_its_name_…`, and for the open part `known_issue_workspace_with_a_directory_of_root_is_removed_needs_root`.
