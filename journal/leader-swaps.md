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

## New trees and added nodes

A swap cannot help a node with one busy shard, and added nodes got new shards only from an operator.

| Question | Option | Result |
|---|---|---|
| How a shard learns which others are busy | A field of the cluster map | Not built. Mounts of 0.4.0 decode the map, and each change would go to all of them |
| | Each leader asks two shards at each `mkdir` | Not built. It adds a round trip to the first call of every job |
| | **The controller's next request for the counters carries the list** | No new message. Only the leader executes a `mkdir`, so the list need not be replicated |
| Which trees move | Hash over the idle shards | Not built. Every mount's automatic trees would change their shard with each list, and two shards make a mount's jobs wait for each other |
| | **Only those whose hash selects a busy shard** | |
| When shards are added | Whenever a node joins | Not built. A shard cannot be removed, and each replacement of a node would add two |
| | **When a node is busy and there are fewer than two shards per node** | An idle cluster never changes |

In the simulator, trees avoid a node within 25 s of its load, and return within 15 s of its end. The gain in throughput is not measured.
