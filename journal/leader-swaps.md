# Leaders that follow their load

## Problem

The controller gave every metadata node the same number of leaders. Two busy shards could share a node while its peers were idle, until the node became so slow that it lost both.

## Options

| Question | Option | Result |
|---|---|---|
| What is balanced | Weights instead of counts | Not built. The weights would have to be replicated, or a new controller would undo the moves |
| | **Swaps of one leadership for another** | The counts stay equal, so both rules agree, and the map alone holds the result. Shards share their replica sets, so a partner exists |
| | Moves of replicas | Not built. A snapshot takes longer than most bursts |
| What is measured | A node's CPU time | Not built. It does not say which shard to move, and includes the work as a follower |
| | **Entries and reads of each leader** | The controller asks for the counters every 5 s, so the heartbeat keeps its format |

The weight of a read and the thresholds are estimates. On a local cluster, four mounts made 1,000 creates per second in two shards of one node, and one of them had
another leader within 24 s. The gain in throughput needs separate machines, and is not measured.
