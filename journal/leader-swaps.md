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

The weight of a read and the thresholds are estimates. Only the simulator has run this: two shards with 6,000 reads per second each get different leaders within 25 s and keep them. The gain on real
machines is not measured.
