# What was moved out of an owned tree kept its write-back

**Found by** an independent test of the clients, run by a model. A mount renamed a directory out of its owned tree, and was killed 12 s later
right after a create with `O_EXCL` in it. The file was lost, and another mount waited for the end of the session.

**Cause.** Only the grant of a write lease checked the path to the tree's root, and a lease in use is never granted again. A file stays
under the lease of its first directory wherever its name is, so its `chmod`, `chown` and `utimensat` were written back too.

**Fix.** The shard recalls the leases that a move takes out of their tree, whichever mount makes it. Its reply does not wait for the mover's
own cache, so that mount gives them up itself. They are not turned into leases that time out, since a silent owner can have logged a claim
before the move. The attributes of a file that has been renamed or linked are no longer written back, unless `unowned_write_back` is set.

**Cost.** Such a change takes one commit, also if the file has stayed in the tree: the mount does not know a file's names. A move out of a
tree walks the parents of each leased directory of that tree. Mounts and nodes both need the fix.

**Tests.** `subtree_that_its_owner_moves_out_of_the_tree_has_no_write_back`, `subtree_that_another_mount_moves_out_of_the_tree_has_no_write_back`,
`file_that_is_moved_out_of_an_owned_tree_has_no_write_back`.
