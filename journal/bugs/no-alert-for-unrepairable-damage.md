# No alert fired for the worst disk damage

Found by an independent test of the operator's tools, run by a model. With three corrupt fragments of one stripe, `status` said `degraded`
and no alert fired. Neither did one for a missing segment. `StripefoldDiskDamage` counted only successful repairs of single fragments.

The alert now also fires for unrepaired fragments, and for an hour after a node found its log or index damaged. That metric is a
time, because a counter that starts at 1 shows no increase. The health is `unavailable` if the lost slots and the nodes with unrepaired
fragments of one group exceed m, and `status` advises `admin fsck`.

Test: `unrepairable_fragments_are_reported_also_after_a_restart`. No test evaluates the alert's rule.
