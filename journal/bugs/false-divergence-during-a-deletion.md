# A healthy cluster logged that the followers' records differ

**Found by** an independent test by a model, in 5 of 5 runs with delayed stores on a full cluster. No byte was wrong.

**Cause.** The leader read a stripe as `Unreferenced`. Before a follower answered, it had applied the end of the deletion. It then has no count, which
is `Pending` while the session's watermark is at or below the stripe, and a delayed upload holds that watermark back.

**Fix.** That pair of states confirms nothing, and raises no alarm. An absent count below the watermark was already accepted, so no damage is hidden for good.

**Test.** `query_during_the_deletion_of_a_stripe_reports_no_divergence`.
