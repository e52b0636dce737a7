# A receiver that cannot reach its sources keeps its slots (open)

**Found by** an independent test of the core, run by a model.

**Symptom.** A rebuild does not finish while links between storage nodes are broken, although other nodes could take the slots. `status` reports it.

**Cause.** `needs_receiver` reacts only to a receiver that is full or down.

**No fix was built.** A failure report does not name its slots, or tell a broken link from a lost stripe. Moving on each report would pass the slots
of a lost stripe through all nodes. The report could name the sources that are up and silent.

**Test.** `known_issue_rebuild_replaces_a_receiver_that_cannot_reach_its_sources`.
