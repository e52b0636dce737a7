# No leader was elected while only one node reached the others

**Found by** an independent test of the metadata tier, run by a model, with five nodes of which four reached only the fifth.

**Cause.** A replica postponed its campaign at each pre-vote that it granted, and the four kept asking.

**Fix.** Grants postpone a campaign for at most one `election_timeout`. The balancer still tries the preferred leader, with a
delay that doubles to 32 s, and each attempt costs the shard an election.

**Test.** `only_node_that_reaches_the_others_is_elected`.
