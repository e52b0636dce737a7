# Write overload failed writes instead of slowing them

**Found by** an independent test of the storage tier, run by a model. With six disks of 400 kB/s and 12 writers, 3 files were saved and
24 failed with `EIO`. Release 0.3.0 does the same.

**Causes.**

1. A client abandoned a fragment write after half of `request_timeout`, and wrote the stripe again. The nodes still stored the abandoned
   fragments, so the disks spent their time on orphans.
2. As soon as one fragment of a stripe was durable, the others counted as stalled, because the client's latency estimate rises slowly.
3. By reading, a node with 256 MiB in its queue refused a fragment, which wasted the stripe's other fragments.

**Fix.** A write waits while its node answers. That is safe from protocol version 4 on, where a node with a hung disk closes its server.
An attempt that fails after such a wait postpones the deadline. A write is stalled only if it is among the last m of its stripe and takes
a multiple of the others' time. The store no longer refuses writes, and the server's request budget slows the senders down. The server
sends pongs during that wait, because a client otherwise closed the connection after 5 s.

| Multiple for a stall | Duration of 12 files, as a multiple of the minimum | Rewrites of 16 files on 16 mounts |
|---|---|---|
| No comparison with the stripe | 1.45 | Not run |
| 1 | 1.23 and 1.01 | 14 and 13 |
| 2 | 1.01 | 0 and 2 |
| 4 (chosen) | 1.01 | 0 |

These are two seeds of the simulator.

**Failed attempt.** At first, any long attempt postponed the deadline unless it ended with a timeout. But under overload a paused node
shows only as a timeout, and a client that is cut off also has long attempts. Now a node must have answered during the wait.

**Cost.** A node can hold 512 MiB of queued writes instead of 256 MiB, and beyond that a client's reads wait behind its own writes. A
stripe with more than m stalled disks waits until their nodes are down, for up to 12 s.

**Tests.** `overload_delays_writes_and_fails_none`, `queued_writes_survive_two_node_failures_after_their_deadline` and
`server_is_not_silent_while_a_bulk_request_waits_for_the_budget` fail without the fix. `write_to_hung_disks_fails_within_the_request_timeout`
passes with and without it. No test fills a store's queue.
