# An accepted loss never ended if a bad sector had caused it

**Found by** an independent test of the operator's tools, run by a model. Two nodes were lost, and a third had one corrupt block. After
`remove --accept-data-loss` and deleting the file, a backup or clone kept the stripe, and the health stayed `unavailable`.

**Cause.** A rebuild abandoned only stripes that fewer than k slots list, and the node with the corrupt block reported it for as long as
the stripe was committed.

**Fix.** Once all sources that do not list their slots are removed, a rebuild asks every other source for such a stripe. It abandons the
stripe if all answer and the decoding fails. A node does not report damage in an abandoned stripe, and keeps the fragment.

**What remains.** A stripe with more than m bad sectors and no removed node is reported as damaged until its last backup or clone is
deleted, and `fsck` names only files that have a path.

**Test.** `accepted_loss_ends_although_a_damaged_stripe_stays_referenced`.
