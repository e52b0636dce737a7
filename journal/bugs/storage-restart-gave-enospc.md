# A restart of the storage nodes turned a wait for space into `ENOSPC`

Found by an independent test of durability, run by a model. A round in which no node replied counted as one without garbage.

A round with at most m replies is now repeated, and gives `EIO` after `request_timeout`. Only a refusal for space counts as "does not fit".

Test: `write_keeps_waiting_for_space_while_all_storage_nodes_restart`.
