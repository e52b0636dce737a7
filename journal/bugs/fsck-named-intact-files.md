# `fsck` named intact files

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** During a rolling restart it called most files `unavailable`. With three storage disks unmounted it called
all files `lost`. With three nodes removed it called lost files `unavailable`. The manual said to delete what it names.

**Cause.** A node that had failed once was never asked again. A process with a new identity answered `FragmentNotFound`
for its predecessor. A removed node counted as one that can return. `backup restore` used the same verdicts.

**Fix.** A failed node is asked again after 1 s, by one request at a time. `FragmentNotFound` counts only if the process
has the holder's identity, and a removed holder counts as missing. `fsck` reads each unreadable stripe again with the
current map. The manual says to delete only `lost` files.

**Cost.** One more request for each missing fragment, and a second read of each unreadable stripe.

**Test.** `stripe_stays_readable_during_a_rolling_restart` and
`stripe_on_unmounted_disks_is_lost_only_once_their_nodes_are_removed` in the simulator.
