# `repair` skipped the move records of nodes that stopped during it

**Found by** an independent test by a model. Three of six storage nodes were paused after they had listed their [move records](../move-records.md). `repair` exited with 0, and 4 of 50 unchanged files were lost.

**Cause.** It treated an unavailable record or copy like a lost one. The check for silent nodes covered only the listing.

**Fix.** The repair stops if a record or a needed copy is unavailable, and can then be repeated.

**Test.** `repair_stops_if_storage_nodes_fail_after_listing_their_move_records`.
