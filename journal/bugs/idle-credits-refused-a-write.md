# Idle credits caused `EDQUOT` in an almost empty quota

**Found by** an independent test by a model. While eight mounts appended to logs below a quota of 100 MiB, a move, copy or clone of 80 MiB failed after 20 to 60 s.

**Cause.** Each renewal gave its holder a share of the free quota again. The leader did not remember a refused request, and the mount reported its deadline as `EDQUOT`.

**Fix.** Refused requests [queue in the quota's leader](../contention-queues.md#quotas), which reserves the amount of the first one.

**Tests.** `idle_credits_leave_room_for_a_large_allocation`, `seeds_of_one_quota_refuse_no_change_that_fits`.
