# With `--local-writes`, the move of a deep directory failed with `EXDEV`

**Found by** an independent test of the clients, run by a model.

**Cause.** An overlay stores the lower path of a moved directory, and refuses one above the module's `redirect_max` of 256 bytes. No mount option changes that.

**Fix.** The inspection of a snapshot refuses an overlay for such a path, so the job gets a copy. Its cache of subtrees includes a bound of their paths,
since a later snapshot can have the same subtree below a longer one.

**Cost.** Such a snapshot is copied for each job, until root raises the parameter. Not measured.

**Test.** `local_writes_give_the_results_of_a_clone_needs_root`.
