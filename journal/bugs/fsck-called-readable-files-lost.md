# `fsck` called readable small files lost

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After three storage nodes were removed with `--accept-data-loss`, `fsck` named every file of an undecodable pack as `lost`, and the manual
says to delete those. A mount read many of them completely.

**Cause.** Each extent got the health of its whole stripe. A mount reads an intact data fragment without decoding.

**Fix.** `fsck` reads the blocks of each extent of an unreadable stripe. A readable file in a lost stripe is named as `unprotected`, because no rebuild
restores its redundancy.

**Regression.** With three paused nodes, the first version waited for a timeout per file of a lazy tree, and an independent test of the fix saw it not finish in
240 s. The second version never asked a failed node again, and the next such test got up to 1,386 of 6,000 readable files as `unavailable` after a restart of 1 s.
A failed node now gets a probe of 200 ms once per second: `check_of_a_range_waits_for_no_node_that_has_failed`, `check_of_a_range_reads_from_nodes_that_have_returned`.
A third test showed that a stalled disk passes the probe, which brought the timeouts back. The probe is now
[a read](fsck-kept-paused-node-unreachable.md): `check_of_a_range_waits_for_no_stalled_disk`.

**Cost.** One more read from each holder per such extent. An extent with some unreadable bytes still counts in full.

**Test.** `fsck_calls_no_readable_part_of_a_lost_stripe_lost` with real processes.
