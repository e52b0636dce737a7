# How raft-rs is driven

**Problem.** A node hosts up to 256 groups. One client's commit latency is on the critical path of every
`close`, a thread wake-up costs about 40 us, and the same code must replay exactly in the simulator.

**Options.**

- *`RawNode` with its `Ready` loop and `tick`*, rejected after reading its source. It hands out committed
  entries with no way to apply backpressure, and panics if they are not in memory. It applies only what
  the local disk has synced. Each proposal becomes one message per follower. Its heartbeat answers wait for
  the follower's pending writes, so a slow sync looks like a lost quorum. Election timeouts come from
  `thread_rng`.
- *The inner `Raft` type, never ticked*, chosen. A proposal only appends to memory. The log thread and
  each peer's sender pull whatever has accumulated when they run, so batches grow with the load and there
  is no batching delay. Timers, heartbeats and snapshots are ours.
- *Applying on the thread that learns of the commit* would save two wake-ups of about six. Not built: a
  state machine can block on the store, and that thread also carries the acknowledgements of all groups. It was
  built later, with a fallback for slow applies: see [threading.md](threading.md).

**Figures.** `measure_raft` with 150-byte commands, three hosts sharing one disk, on a VM at a load average
of 70 to 90. Ranges cover all runs.

| | 1 group (4 runs) | 256 groups (2 runs) |
|---|---|---|
| Commit p50, 1 client | 0.62 to 1.4 ms | 0.78 to 1.0 ms |
| Commits per second, 1,024 clients | 73k to 114k | 53k to 62k |
| CPU per commit at that load, all three nodes | 13 to 16 us | 24 to 29 us |
| Idle CPU, all three nodes | 0.9 to 1.0% of a core | 2.4 to 3.1% |

The floor for one client on this machine when it is quiet is one sync (0.23 ms) plus one round trip
(0.1 ms). The profile under load is flat: about half of the time is in the kernel, and no function of
this crate exceeds 2%. The distance to the floor has not been measured on a quiet machine.

**What failed.** The random fault search found a group that never recovered. Its leader committed the
removal of the other voter, which deleted its replica. The leader then lost power before any record held
that commit index, restarted with both voters, and waited for the deleted replica. The wrong guess was
that the commit index can always be learned again. `change_membership` now commits one more entry, whose
record stores the index on a quorum, before it returns.

**Checking the tests.** Each of these changes made the simulated tests fail: acknowledging before the
sync, using an expired lease, and truncating the log without syncing the store. For a fourth that did not
at first, see [leader-lease-reads.md](leader-lease-reads.md).

## Reasons for smaller rules

- A follower holds a vote request shortly after leader contact and drops it at the next contact, so a returning node disrupts nothing.
- The time allowed for an election doubles, so slow syncs cannot starve it.
- Before a segment is removed, votes and the uncommitted entries of a group without a quorum are written again, so no group pins the log.
- A host accepts entries of at most 1/32 of its disk ahead of its checkpoints, so a leader slows down for a follower with a smaller disk.
- A snapshot chunk may take 30 min while its receiver answers heartbeats, because a large store can halt its writes for minutes.
- A leader serves for a `lease_term` before a transfer for balance, because its successor would wait for dead clients again.
- A deleted replica keeps its term, its vote and the end of its log, and accepts no older snapshot or candidate.
