# One wrong clock made a maintenance last for weeks

**Found by** an independent test of the core, run by a model. The controller's leader was 30 days ahead during
`admin maintenance --duration 5s`. When the node failed later, it was not rebuilt. Release 0.3.0 has this too.

**Cause.** The controller stored and compared the end of a maintenance by its leader's own wall clock.

**Fix.** It uses the cluster's time, as the shards do. No other decision of the controller reads a wall clock. The fix has no cost.

**Test.** `wrong_clock_of_one_metadata_node_does_not_prolong_a_maintenance`, which fails without the fix.
