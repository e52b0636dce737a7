# A returning follower stopped two nodes with intact states

**Found by** an independent test by a model. Each of two running nodes had one corrupt record. When the third returned, each in turn became the leader, read its record
and stopped. The changes of the outage were lost.

**Cause.** A failed read of the log for a follower counted as damage of the whole node.

**Fix.** It marks the segment as damaged. The next checkpoint removes it, and the follower gets a snapshot.

**Test.** `returning_follower_stops_no_node_whose_checkpoint_covers_a_corrupt_record`.
