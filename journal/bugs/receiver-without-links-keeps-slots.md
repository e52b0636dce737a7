# A receiver that cannot reach its sources keeps its slots

**Found by** an independent test of the core, run by a model.

**Symptom.** A rebuild did not finish while links between storage nodes were broken, although other nodes could take the slots.

**Cause.** `needs_receiver` reacted only to a receiver that is full or down.

**Fix.** The controller moves the slots of any [receiver that falls behind the others](../slow-receivers.md), whatever the cause. It cannot tell a broken
link from a lost stripe, so a slot moves at most twice.

**Test.** `rebuild_replaces_a_receiver_that_cannot_reach_its_sources`.
