# An interrupted `files put` left its whole file under a hidden name

**Found by** an independent test by a model. The command got `SIGTERM` between its link and its rename.

**Cause.** A link cannot replace a name, and nothing removed the temporary one.

**Fix.** The temporary name is in a temporary tree, which the cluster removes. A replacement costs two more mutations.

**Test.** `cluster_removes_what_a_killed_replacement_has_staged`.
