# A hung disk counted as redundancy

Found by an independent test of storage nodes, run by a model. With a stopped block device or a frozen file system, the health stayed
`ok`, and two more failures made a quarter of the files unreadable. The node also received slots of other rebuilds, which never completed.

Heartbeats and probes needed no disk. Now the log writer records each completed sync, and an idle one syncs a probe file every 2 s.
After 10 s without a sync, or with one read of 60 s, the node closes its server and sends no heartbeats until the disk works again.

Options that were rejected by reading:

- Only stopping the heartbeats. Clients' reports of queued responses keep a node up, and answered probes cause such reports.
- Exiting. A process with a thread in the disk driver does not end, and it would not return with its disk.
- A limit on the age of a write. A long queue is overload, not failure.

The first version took a disk of 600 kB/s for a hung one, as another independent test showed: a batch of 8 MiB needed over 10 s. A batch
now holds about what the disk synced per second in the previous one (`slow_disks_with_long_queues_keep_their_nodes_up`).

Cost: one sync per 2 s on an idle node, so its disk does not spin down. A file system that is frozen for over 10 s serves no reads.

Tests: `idle_node_with_a_hung_disk_is_rebuilt_and_returns_with_its_disk`, `overloaded_and_full_disks_keep_their_nodes_up`,
`one_hung_read_counts_although_other_work_completes`, and the mutant `ignore-hung-disk`.
