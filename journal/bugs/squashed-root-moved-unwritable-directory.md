# Squashed root moved a directory that it could not write

**Found by** an independent test by a model. User 65534 gets `EACCES` for that, since the move changes the directory's `..`.

**Cause.** The mount and the nodes checked only the two parents.

**Fix.** Both require write access to a directory that changes its parent. That costs a squashed client's rename between directories a lookup on the node.

**Test.** `squashed_root_moves_no_directory_that_it_cannot_write_needs_root`.
