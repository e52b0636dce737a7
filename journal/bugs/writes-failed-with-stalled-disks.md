# Writes failed with two stalled disks

Found by an independent test of storage nodes, run by a model. It had two causes:

- A stall needed an answered request that started no earlier. The last fragment of a stripe has none, and a single read has none
  either, so they waited 10 s. A write is now compared with its whole stripe, and a read needs no comparison after 2 s.
- Nodes with full queues answer `Busy` at once. A writer left out only the last node that had failed, and alternated between the
  two. It now leaves out the last two. Avoiding every busy node would narrow the stripes during overload, and so add load.

The simulator had missed the first cause, because its clock stood still while a task ran. A test can now give each read of the clock a cost.

Tests: `single_writes_avoid_two_stalled_disks`, `single_read_avoids_a_hung_disk`, `write_avoids_two_nodes_that_are_always_busy`.
