# A restart delayed the scrub beyond its interval

**Found by** an independent test by a model. With an interval of 60 s, a corrupt fragment was repaired after 83 s.

**Cause.** The node finished the interrupted cycle, and then slept until half an interval after its start.

**Fix.** The next cycle follows a resumed one at once. A search of seeds then showed that an idle node never synced its cursor, so a
crash repeated pages. It now does so 64 times per cycle.

**Test.** `restart_does_not_delay_the_next_scrub_cycle`.
