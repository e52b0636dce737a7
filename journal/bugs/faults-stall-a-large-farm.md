# Promised faults stall the calls of 2,000 mounts (open)

**Found by** an independent test by a model. Two metadata and two storage machines fell silent for 20 s and returned. No call failed, but the longest publication took 8.5 s. The same report has [a slow listing](listing-by-all-mounts-fetched-all-inodes.md).

**Cause.** Not fully traced. In one traced run the failover took 0.4 s, and a stall of 2.9 s followed on a metadata node without CPU time, when the rebuild's map versions arrived.

**State.** [Starved nodes](../starved-leaders.md) now hand over their leaderships. Nothing was tried against the election timeout of up to 2.8 s under congestion, or the stall at a node's return.

**Test.** None. It needs many machines, and tests assert no speed.
