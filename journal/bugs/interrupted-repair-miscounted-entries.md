# An interrupted repair miscounted a lazy directory

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After a repair was interrupted and repeated, a clone's directory had too low a count, and `rmdir` removed
it with saved files. One earlier simulator seed had the same symptom; that seed is not known any more.

**Cause.** The entries in an image were derived as the partition's count minus the stored entries. The repair wrote the
new count before it deleted the stale entries, so its repetition subtracted them again. By reading, the marks of changed
directories and the conversion of orphaned snapshots were also skipped by a repetition.

**Fix.** The changes of a repair are now atomic: they are staged in the shards, committed by one key, and then applied.
Counting the image's runs would have fixed only the first case, and not for an unreadable image.

**Cost.** Each changed key is written twice and deleted once. The records of files, whose usage is only reset, are not
staged. It needs protocol version 4.

**Test.** `repair_that_is_interrupted_after_any_write_counts_a_lazy_directory_right` in the simulator.
