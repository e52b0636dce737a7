# `tree usage` was refused on a restricted mount

**Found by** an independent test of permissions, run by a model. On a mount with a subtree certificate, `tree usage` and
`quota show` failed with `EACCES` if a directory named a file whose inode is in another shard, and the mount had not
looked it up. It also made `a_subtree_mount_works_with_two_storage_nodes_down` fail now and then.

**Cause.** A page of usage names such files, and the client then asks their shards. The response issued no capability
for them, so the guard refused that request.

**Fix.** The response issues a capability for each file that it names, like a listing. It costs nothing else.

**Test.** `usage_of_a_subtree_includes_files_whose_inodes_are_in_other_shards`.
