# `accept-rollback` counted storage nodes on empty disks as witnesses

**Found by** reading [an earlier fix](rollback-without-storage-nodes-lost-files.md), and shown in the simulator.

**Symptom.** With seven of eight storage nodes on unmounted disks, the command accepted an outdated map without `--accept-data-loss`. No file
was lost in that run.

**Cause.** Any answer at a listed address counted, but a new node has only the map of the outdated metadata node.

**Fix.** An answer counts for the identity that gives it. The refusal names the nodes that run on another data directory.

**Cost.** After the storage disks of more than two failure domains, or of two of three machines, were replaced, a rollback or restore needs that flag.

**Not reproduced.** Six outdated nodes of eight are trusted, but lost no file: they had also missed the release of their slots.

**Tests.** `rollback_counts_no_storage_node_on_an_empty_disk_as_a_witness` and `rollback_with_a_quorum_of_stale_storage_nodes_keeps_the_files`.
