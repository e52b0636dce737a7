# A lock's former holder saw the next holder's names and sizes

**Found by** a model that read the [check of reads](former-holder-read-later-writes.md), and then reproduced in the simulator. After a pause, a lookup returned a name that the next holder had created.

**Cause.** A barrier ended the terms of the locks, but only reads of data and changes then waited for their verification.

**Fix.** Lookups, listings and the attributes of files wait too, from the end of the terms until the next renewal.

**Rejected.** The rule of reads, which wait whenever a term has lapsed. Each outage of a lock's shard would then stop all path walks of its holder.

**What remains,** by reading. The attributes of directories are not checked, because `restart-mount` has to open one on a fenced mount. Nor are extended attributes.

**Tests.** `former_holder_sees_no_name_and_no_size_of_the_next_holder` and `holder_looks_names_up_while_the_leader_of_its_lock_is_unreachable`.
