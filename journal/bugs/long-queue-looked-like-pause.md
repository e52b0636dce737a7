# A queue of over a second at one storage node looked like a pause

Found by a model in [runs with limited links](../storage-overload.md). A mount without a latency estimate suspected a node after 1 s of
silence. Its decodes lengthened the other queues, which caused further suspicions.

The limit is now 2 s. Bytes sent per byte needed, with 32 simulated clients and 24 nodes, one seed each:

| Link of each node | Limit 1 s | Limit 2 s | Limit 3 s |
|---|---|---|---|
| 250 kB/s | 1.02 | 1.02 | 1.02 |
| 220 kB/s | 1.37 | 1.02 | 1.02 |
| 180 kB/s | 1.77 | 1.02 | 1.02 |
| 150 kB/s | A node was marked as down | 1.02 | 1.02 |
| 100 kB/s | A node was marked as down | The same | The same |

Recording the whole length of a silence that ended changed nothing at 200 kB/s. The run with real processes was not repeated.

This only moves the limit. Until a byte arrives, a queue and a pause look the same to a client, so a paused node now delays a mount's
first long read by 2 s instead of 1 s.

Test: `queue_of_over_a_second_before_the_first_response_causes_no_decodes`.
