# A temporary tree with another user's directory stayed

**Found by** an independent test by a model. A publication replaced another user's output that had a subdirectory with mode 755. It stayed in the staging directory, where only root could
reach it. A workspace stayed if a container had made a directory in it as root.

**Cause.** A temporary tree is removed with its creator's permissions, and a publication checked only the top directory of its predecessor.

**Fix.** The publication walks the predecessor first, and replaces no target unless it can remove all of it. That costs a listing of each of its directories.
A directory that becomes protected between the walk and the removal still stays.

The workspace still stays, with a warning that names the directory, and the guide passes `--user` to Docker. Removing it with more rights would let a user destroy
a protected directory by moving its writable parent into a workspace. No record tells such a directory from one that was created there.

**Test.** `publication_replaces_only_an_output_that_its_user_can_remove_needs_root`, and for the open part `known_issue_workspace_with_a_directory_of_root_is_removed_needs_root`.
