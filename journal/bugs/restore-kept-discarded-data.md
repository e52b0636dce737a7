# The data that a restore discarded kept its space until the next scrub

Found by an independent test of the operator's tools, run by a model. The sweep never asks again about a fragment that was committed.

It now starts from the beginning whenever the node witnesses a new timeline of a Raft group. A file records that after the cursor is
durable, so a crash in between repeats the sweep. Cost: one query per stripe after a restore or rollback.

Test: `data_that_a_restore_discards_returns_its_space`.
