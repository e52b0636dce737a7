# Repeating `policy set` during a clock jump emptied the tree

**Found by** an independent test by a model. With all metadata clocks a year ahead, an unchanged `policy set` removed 20 of 20 new files.

**Cause.** Each `set` reset the policy's clock to the cluster's time.

**Fix.** `set` keeps the clock, and prints its lag. A lag of over 10 minutes suspends the ages, and `status` warns. Only a new policy takes the cluster's time.

**Test.** `clock_jump_suspends_ages_until_the_policy_is_removed_and_set_again`.
