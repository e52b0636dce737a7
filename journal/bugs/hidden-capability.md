# One job made a file unreadable for the other jobs of a restricted mount

**Found by** an independent test of the clients, run by a model. A job updated every fourth row of an imported database in
its clone. The unchanged file then gave `EIO` in the base and in the next job, also after `restart-mount`.

**Cause.** The search for a capability examined the 64 ranges of a stripe that start nearest below the read. The first job's
short ranges hid the long range of the unchanged file.

**Fix.** The table drops each range that another contains, so the nearest start is the only candidate and the limit is gone. The
state that 0.3.0 hands over is reduced in the same way.

**Test.** `short_ranges_of_a_stripe_never_hide_a_long_one`.
