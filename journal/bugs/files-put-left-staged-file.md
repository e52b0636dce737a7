# An interrupted `files put` left its whole file under a hidden name

**Found by** an independent test by a model. The command got `SIGTERM` between its link and its rename.

**Cause.** A link cannot replace a name, and nothing removed the temporary one.

**Fix.** The temporary name is in a temporary tree, which the cluster removes. A replacement costs two more mutations.
Its tester found that the tree needs a second free inode, and gets `EPERM` for a squashed certificate in a setgid directory of group 0. After those refusals the name is in the
directory itself, where an interruption can still leave it.

**Test.** `cluster_removes_what_a_killed_replacement_has_staged`.
