# `--subtree .` issued an unrestricted certificate

**Found by** an independent test of permissions, run by a model, in a directory on a mount that had `--source`.

**Cause.** A mount is recognized by its source column. Any other path was resolved from the root of the file system, so
`.` was that root.

**Fix.** A relative path that is not on a recognized mount is refused. The cost is that `--subtree ci` now needs its
leading slash. A first version also refused such paths in `admin inspect`, which gained nothing and failed two tests.

**Test.** `relative_subtree_outside_a_recognized_mount_is_refused`.
