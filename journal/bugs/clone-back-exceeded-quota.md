# Cloning a snapshot back needed room for the tree twice

**Found by** a model that read the manual. After `rm -rf`, the documented way to undo it failed with `EDQUOT` if the tree had used over
half of its quota.

**Cause.** The removed data is charged to the source for as long as only snapshots keep it. The clone ends that charge, but was checked
before.

**Fix.** After a refusal, the mount asks all shards how much of each quota's charge is in stripes that the clone's image holds, and
reserves only the rest. One clone per mount does so at a time, and a refusal waits until the previous one has ended the charge.
Subtracting all retained bytes was rejected, because those of other snapshots stay. It needs protocol version 4.

**Cost.** Such clones on several mounts at the same moment each get the reduction. A refused clone asks twice.

**Tests.** `removed_tree_is_cloned_back_within_its_quota`, `clone_gets_no_room_that_another_snapshot_retains`.
