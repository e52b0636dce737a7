# `repair` kept the name of a directory that the cluster then deleted

**Found by** an independent test by a model. Jobs moved their outputs to an archive, and some shards rolled back. `repair` removed the names in the archive, and the revived
workspaces or an expiry policy deleted 8 to 20 of about 90 outputs.

**Cause.** It preferred the name in the directory's recorded parent, which a rolled-back shard had recorded.

**Fix.** It keeps a name only if every temporary tree and policy above it is also above the other names, and otherwise moves the directory to
`/lost+found`. It prints the kept path. Preferring a shard that lost nothing was rejected: a passive node starts a timeline in all its groups,
so a timeline does not show a loss.

**Test.** `directory_with_two_names_keeps_none_that_only_exposes_it_to_a_removal`.
