# File times stopped after a small jump back of the clocks

**Found by** an independent test by a model. After the metadata clocks had gone back by 5 minutes, each change advanced a time by 1 ns, and the changes of two mounts had no order.

**Cause.** A change is newer than every time that its mount or shard has seen, and nothing else advanced those times until the clocks had caught up.

**Fix.** The cluster's time [slows down](../times.md#a-jump-back) instead of going back, and a seen time that is ahead advances at half speed.

**Cost.** Times stay ahead of the clocks for twice as long as the jump, and `make` warns of that meanwhile.

**Tests.** `times_advance_after_…` and `writes_of_two_mounts_stay_ordered_…`.
