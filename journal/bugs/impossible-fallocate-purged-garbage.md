# An impossible `fallocate` made every storage node purge and compact

**Found by** an independent test by a model. A user asked for 1 PiB. The call took 52 s, all retained data was purged, and the nodes rewrote more than they stored.

**Cause.** The mount had all nodes reclaim space until none had garbage, whatever the length, and before it checked the quota.

**Fix.** It checks the quota first, and refuses a length above the capacity without reclaiming. A length between the free space and the
capacity still reclaims: nothing counts the bytes of unlinked files and unused images, so nothing shows beforehand that it is in vain.

**Test.** `fallocate_beyond_the_capacity_purges_no_garbage`, and for the rest `known_issue_impossible_fallocate_within_the_capacity_purges_no_garbage`.
