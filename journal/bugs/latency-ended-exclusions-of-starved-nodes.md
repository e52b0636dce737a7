# A latency ended the exclusions of starved nodes

**Found by** a model, in the controller's log of a run with 2,000 mounts.

**Symptom.** Five to eight exclusions ended at once in the middle of the jobs, and leaders returned to starved machines. That round had 41 elections, and took 14.3 s instead of 9.0 s.

**Cause.** The rule for latencies excluded further nodes, although eight of twenty were excluded already. That displaced starved nodes, and apparently moved the controller's leader.
Its successor inherited all exclusions as ones for a latency of 50 ms, and ended them as harmful at the next slow node.

**Fix.** While more nodes are excluded than that rule could have chosen, it neither excludes nor returns one. Two further clusters had no such event, but still up to 36 elections per round.

**Test.** `latency_ends_no_inherited_exclusion_of_starved_nodes`. It was written after the fix.
