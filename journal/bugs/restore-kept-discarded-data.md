# The data that a restore discarded kept its space until the next scrub

Found by an independent test of the operator's tools, run by a model. The sweep never asks again about a fragment that was committed.

It now starts from the beginning whenever the node witnesses a new timeline of a Raft group. A file records that after the cursor is
durable, so a crash in between repeats the sweep. Cost: one query per stripe after a restore or rollback.

Test: `data_that_a_restore_discards_returns_its_space`.

The tester's script still fails on a busy machine (3 of 4 runs at a load average of 150), but the discarded data was gone in each run. Its last step writes 32 MiB and at once
expects under 60 MiB stored. Late fragment writes were repeated, so four runs of a copy stored 61 to 96 MiB at that moment. In the two that were followed, the sweep left 49.5 MiB after 13 s.
