# An existing inode of a clone was recorded as absent

**Found by** an independent test of clones and snapshots, run by a model. A file of an import could be read, but `open`
for writing failed with `ESTALE` on every mount. Its pin was skipped too, so an open descriptor failed after `tree
remove`.

**Cause.** The leader read the run that contains the id, and then the image source of its directory. If another request
materialized the last entry of that directory in between, the source was gone. The leader took that for proof that the
image has no such inode, although the id had moved to the run of a subdirectory. A removed directory had the same race.

**Fix.** An inode is recorded as absent only if its id is still in a run of the same directory afterwards. That costs
one read per absent id.

**Test.** `inode_is_found_while_another_materialization_moves_it_to_a_subdirectory`, in a removed tree. Otherwise the
simulator runs both reads without a task switch, and a test of that case passed without the fix.
