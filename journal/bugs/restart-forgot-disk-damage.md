# A restart of a storage node forgot the damage that it had found

A lead of an independent test of storage nodes, run by a model, which the simulator confirmed. Two things were only in memory:

- That the start found missing records. The rebuilt index matches the log, so a second start before the first accepted heartbeat
  reported nothing. An empty marker file now exists from before the index is removed until the controller has accepted the node.
- The fragments that could not be repaired. The health returned to `ok` until the next scrub. The queue is now written to a file
  within a second of each change.

Tests: `damage_is_reported_after_a_restart_before_the_first_heartbeat`, `unrepairable_fragments_are_reported_also_after_a_restart`.
