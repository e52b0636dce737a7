# A write set of any length

## The problem

The log refused a write set above 12 MiB, and each background caller repeated its command without end. Two releases had
bounded such commands one by one. Independent tests by a model then found four more: the deletion of step results, the removal of a
tree that 1,500 clients had leased, an expiry batch, and a hole in a fragmented file. Any command can revoke a lease of
each mount, so reading the code cannot give a complete list.

## Options

| Option | Why not |
|---|---|
| Bound each command by bytes | Still done where the work grows with the state, because a long command stalls its shard. But a forgotten one is an outage |
| The caller halves its batch after a refusal | Each of about 50 commands needs a way to shrink, and a client's operation has none |
| A higher limit | A frame has 16 MiB, and any limit can be exceeded |
| Parts in the appliers' memory | A checkpoint or snapshot between two parts would lose them, so the applied index would have to lag |
| Parts after the command's own index | Reads between the parts would report an index at or above that of changes which they do not show |
| **Parts as stored values, and the command executed at the index of the last entry** | Chosen |

The parts are ordinary write sets, so checkpoints, snapshots and comparisons need no change. Their keys are outside the
range of backups and repairs. A new leader deletes the parts of a command whose last entry was never committed.

## Costs

- Each command is cloned before its execution. That was not measured separately.
- A split command is executed twice, and between the two the executor waits for its entries and copies the state.
- One value is still limited to 12 MiB, because snapshots and backups send it in one message.

A third of the simulator's seeds split every write set above 1 KiB.
