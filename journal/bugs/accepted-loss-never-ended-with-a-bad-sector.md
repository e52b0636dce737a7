# An accepted loss never ended if a bad sector had caused it

**Found by** an independent test of the operator's tools, run by a model. Two nodes were lost, and a third had one corrupt block. After
`remove --accept-data-loss` and deleting the file, a backup or clone kept the stripe, and the health stayed `unavailable`.

**Cause.** A rebuild abandoned only stripes that fewer than k slots list, and the node with the corrupt block reported it for as long as
the stripe was committed.

**Failed attempt.** Once all sources that did not list their slots were removed, a rebuild asked every other source for such a stripe, and
abandoned it if the decoding failed. Another independent test showed that a plain `admin remove` and one temporary read fault then sufficed.
The health was `ok` with a lost file, or with a stripe that never regained its parity. That is worse than this bug, so the change is undone.

**Open.** The map would have to record whether a node's loss was accepted, and an abandoned stripe with k listed fragments would have to be retried.
A second attempt was analysed and not built. It needs that new record and a proof of the mismatch from every source, whereas `pull_fragments` drops
their errors. The stripe's intact blocks would also stay without parity while the health is `ok`.
By reading, a move copies no fragment with a corrupt block, so a drain would then also delete its intact blocks, and with them readable files of a pack.
A fix has to copy such fragments first.

The health is also true: the other blocks of that stripe are readable and have no parity. Only a rebuild of single blocks, with a stored mark for the lost ones, could restore it. Until then, releasing the backup or removing the clone ends the state.

**Test.** `known_issue_accepted_loss_ends_although_a_damaged_stripe_stays_referenced`.
