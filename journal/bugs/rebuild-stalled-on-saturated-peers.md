# A rebuild stalled while its sources were saturated

Seen with 400 nodes on 12 virtual machines that were 96% busy: sources read 15 to 19 bytes per restored byte at 8+3. A pull failed as soon as its peer left a ping unanswered for 500 ms, and
the batch was then pulled from all sources. In the simulator, a rebuild whose nodes all answer after 700 ms was still incomplete after 60 s.

A call now waits 4 s, or until the peer is down in the map. Hedges still replace a single late source. The cost is that a call which needs a silent peer fails up to 3.5 s later.

Test: `rebuild_waits_for_peers_that_all_answer_late`.
