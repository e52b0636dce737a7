# A restore onto empty disks cancelled a drain

**Found by** an independent test by a model. The drained node was `in` again after its next start, and received 24 slots.

**Cause.** The controller is recreated from a map, and a start takes the membership from the node's record, which no map has.

**Fix.** The record follows the map's membership. The drain of a node that is out at that time is still lost, as is a maintenance.

**Test.** `drain_outlasts_a_restore_on_empty_disks`.
