# A restore needed nodes that had been removed

Found by an independent test of the operator's tools, run by a model. All processes stopped within 2 s of a fast drain and removal, and the
metadata disks were lost. In 3 of 11 runs the restore called stripes unavailable that the running nodes had.

**Cause.** A storage node stored its copy of the map at most every 2 s.

**Fix.** A map that removes a node is stored at once, which costs one more write per removal. `admin remove` does not wait for
that write, so the window is the time for one node to receive and sync the map.

**Test.** `restore_needs_no_node_that_was_removed_just_before_a_crash`.
