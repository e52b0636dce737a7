# A slow node that led the controller was not excluded

`slow_node_loses_its_shards_and_regains_them_later` failed with 3 of 51 other seed offsets. Twice the node kept its shards for 10 s. Once
it lost them to an election, without the warning. The first guess was the controller's rule of three late periods.

**Cause.** A client collected no samples while it waited for the answer to a report. If the slow node led the controller, that answer
queued behind the node's late responses, so nearly all of those arrived during the wait. A trace of one failing seed had samples of the
slow node in 3 of 13 reports.

**Fix.** The client keeps collecting during the call. It still collects nothing during a long pause that the controller asks for.

**Test.** `latencies_are_sampled_while_a_slow_controller_answers_a_report`. The first test now passes with all of 401 seed offsets.
