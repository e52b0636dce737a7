# A rename between split directories left the source's mtime on its own mount

**Found by** an independent test by a model, in 113 of 200 renames that replaced a file of a third shard.

**Cause.** An earlier entry dates the source, and only the early reply had that time. A rename that drops a remote link gets no early reply.

**Fix.** The final effects get the predicted times.

**Test.** `replacing_rename_between_split_directories_dates_its_source`.
