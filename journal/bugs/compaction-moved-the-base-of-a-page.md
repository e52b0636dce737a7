# The compaction of a pack deleted the base of a mapped page

**Found by** reading. A page without a copy is merged with the help of the stripe from which it was loaded.

**Cause.** Unlike repacking, compaction ignored data leases, so that stripe could be deleted.

**Fix.** The leader skips leased files when it reads a pack, and the entry skips one that was leased since. Repacking moves them after their last close.

**Cost.** With `repack_rate = 0`, such a pack keeps its space until more of it is deleted.

**Test.** `store_without_a_copy_outlasts_the_compaction_of_its_pack`. Without the fix it fails because the stripe has moved; it did not show the loss itself.
