# `fsck` found corrupt fragments and told no node

**Found by** an independent test by a model. It counted 20 degraded stripes twice and exited with 0. The health stayed `ok`, and two failures later those files gave `EIO`.

**Cause.** Only the mounts' reader sent `RepairFragment`. A node does not verify what it serves.

**Fix.** The checker sends it too, so `inspect`, `repair` and `restore` do as well. The node then verifies its whole disk, and `status` names it.

**Test.** `one_fragment_that_a_check_finds_corrupt_has_the_whole_disk_verified`.
