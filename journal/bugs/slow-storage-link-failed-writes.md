# One slow storage link failed the writes

Found by an independent test that recorded clients' requests, run by a model. With one of six nodes at 10 Mbit/s, four writers got `EIO`
after 20 s. Long writes were never hedged for slowness, and a node that makes progress is never suspected.

A stripe whose last m nodes take 2.5 s longer than the others, plus 4 times the others' latency, is now written again without them.
They then get no writes for 4 times that wait. Uniform overload has no such gap. A write that only runs out of time no longer starts an
outage, which would have failed later writes at once.

Cost: in a cluster without spare nodes, the stripes of that period have a smaller k.

Test: `writes_avoid_the_only_node_with_a_slow_link`.
