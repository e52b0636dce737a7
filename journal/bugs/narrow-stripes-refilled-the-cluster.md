# Delayed stores stayed unsaved after space had returned

**Found by** an independent test by a model, in 1 of 11 runs. It showed again in 2 of about 45 runs on a loaded machine. Three files of 40 MiB had delayed stores on six full nodes of 120 MiB, and the filler was removed.

**Cause.** In the traced run, two nodes reclaimed their space late, and the mount waited for 8 s. After 5 s it [accepts narrow stripes](../space-grants.md#reclaiming-before-narrowing-a-stripe), which take more space.
The stores went to the other four nodes, which ended full at 69 MiB each, beside 1.3 MiB on the late ones. Two nodes can hold no stripe, so the cluster was full again, as `status` reported. The stores were kept.
The nodes' final loads are measured; why those two were late is not known.

**Attempt.** A write that fits into no stripe at all still allows narrow ones for 30 s. Withdrawing that gained nothing: the nodes ended uneven in 6 of 12 runs with the change, and in none of 12 without it.

**What remains.** The stores wait until more is deleted. Never narrowing would delay stores that fit, on unequal disks for good. Repacking could widen the stripes only by using the reserve of the full nodes.

**Test.** `known_issue_delayed_stores_are_saved_although_space_returns_later_to_two_nodes`.
