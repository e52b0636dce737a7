# `fsck` never asked a briefly paused node again

**Found by** an independent test of the [previous fix](fsck-called-readable-files-lost.md), run by a model.

**Symptom.** A storage node paused for 10 s while `fsck` checked the files of lost stripes, and up to 1,386 of 6,000 files were `unavailable`.

**Cause.** A stalled disk passed the probe, so a node whose read had timed out got none for the rest of the run.

**Fix.** The probe reads one block, which a stalled disk fails. Its page cache can pass, so each further timeout doubles the delay before
the first probe, from 1 s to 10 s.

**Cost.** Files that are checked up to 1 s after the pause still count as `unavailable`: 115 in the finder's script. A node that needs over
200 ms for one block stays unreachable after a failure.

**Tests.** `check_of_a_range_reads_from_nodes_that_have_recovered_from_a_timeout` and
`check_of_a_range_backs_off_from_a_node_that_answers_between_timeouts`.
