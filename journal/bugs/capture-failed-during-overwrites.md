# Captures failed with `ESTALE` while files were rewritten

**Found by** an independent test of clones and snapshots, run by a model. Up to 23 of 30 snapshots and clones failed.

**Cause.** A step that holds stripes fails if one of them is garbage, and has to keep the other holds. Since failed
steps are rolled back, it kept none. An overwrite after the last round then dropped a stripe of the result.

**Fix.** That step runs without a savepoint. A copy of shared extents, which uses it too, already releases its holds
after a failure.

**Test.** `hold_of_a_garbage_stripe_keeps_the_other_holds_of_its_batch`.
