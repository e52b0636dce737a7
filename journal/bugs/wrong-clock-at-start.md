# One wrong clock at a start moved all times ahead

**Found by** an independent test of the metadata tier, run by a model. With one of three nodes 8 hours ahead at a start of all
nodes, new files were dated 8 hours ahead, and 235 of 576 pairs of files later had their mtimes in the wrong order.

**Cause.** The median was the node's own clock until its first round of samples, and an election could be faster. A shard's time
never goes back. The cluster clock had the same mistake: until its first synchronization it showed the own clock, which was
accepted within 10 minutes of the median.

**Fix.** A node serves a shard only with as many clocks as a majority of its voters has, and asks those voters at once if it lacks
them. The cluster clock counts only after a synchronization. The cost is a round trip at a node's first election, or
`election_timeout` if a voter is silent then.

**Test.** `wrong_clock_at_a_start_of_all_nodes_changes_no_time`.
