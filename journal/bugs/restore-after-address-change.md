# A restore did not find storage nodes at new addresses

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With empty metadata disks and all storage nodes at other addresses than in the backup, `restore` failed
with "no storage node answers".

**Cause.** It asked only the addresses in the backup's map.

**Fix.** A storage node without a controller announces its id and address to the metadata nodes. A restore,
`accept-rollback` and `status` probe those addresses, and use each at which the id answers. Sending the node's map would
have missed a move after the loss of the metadata.

**Cost.** It needs protocol version 4.

**Test.** `backup_is_restored_after_all_storage_nodes_have_changed_their_addresses` and
`random_states_are_recovered_despite_partitions_and_moved_nodes` in the simulator.
