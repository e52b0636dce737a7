# A leader that reached only some storage nodes could not read an image

**Found by** a model that read the journal. A change in a clone failed with `EIO`.

**Cause.** The leader transferred its leadership only if more than two storage nodes were silent or down. With two
silent nodes and one unreadable fragment, it stayed.

**Fix.** It also transfers it if any node is silent after a read has failed or has taken 3 s. A node that is only slow
still moves no leader.

**Test.** `clone_is_changed_while_its_leader_misses_two_storage_nodes_and_a_third_has_no_fragment`.
