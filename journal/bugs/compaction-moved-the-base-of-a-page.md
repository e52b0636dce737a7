# The compaction of a pack deleted the base of a mapped page

**Found by** reading. A page without a copy is merged with the help of the stripe from which it was loaded.

**Cause.** Unlike repacking, compaction ignored data leases, so that stripe could be deleted.

**Fix.** The leader skips leased files when it reads a pack, and the entry skips one that was leased since. Both queue the pack again.

**A regression.** At first the leader dropped the pack from the queue and left it to repacking, so its space returned only after `repack_age`, or never with `repack_rate = 0`.
The simulator's check of packs failed for that in 7 of 200 seeds.

**A second one.** An independent test by a model found that each write on a full cluster then waited 52 s for that pack. The early collection now ignores
a pack for as long as the file that has kept it is leased. `leased_file_delays_no_refusal_and_its_sparse_pack_is_compacted_after_the_lease` covers both.

**Cost.** While a file in a sparse pack is leased, its shard logs an entry about every 2 s.

**Test.** `store_without_a_copy_outlasts_the_compaction_of_its_pack`. Without the fix it fails because the stripe has moved; it did not show the loss itself.
