# Reads on full metadata disks were acknowledged and dropped

**Found by** an independent test by a model. A file that was read while the disks were full was removed as unused 30 s later.

**Cause.** The leader replied with success and stored nothing. The client also dropped accesses beyond its limit, and a whole batch after one refusal.

**Fix.** The leader commits them, without storing files of images. A client at its limit makes opens wait, and bisects a refused batch.

**Test.** `read_on_full_metadata_disks_counts_as_a_use`. The limit and the bisection have no test.
