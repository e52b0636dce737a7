# A listing waited for each reserved rename in turn

**Found by** an independent test by a model, as a regression of [the reservations](../rename-reservations.md). 48 writers published files in a split directory, and paused for 0.3 s before each rename.
A listing on another mount took 8 s instead of 0.02 s.

**Cause.** A page of a listing ends at the first locked name, and the next request waits for that name. Meanwhile the writers locked further ones, so the waits added up.

**Fix.** A mount reserves only the renames that follow their `close` within 20 ms plus three times its duration. A partition grants no reservation for 1 s after a listing has waited there. The listing then took 0.03 s.

**Test.** `partition_refuses_reservations_after_a_listing_has_waited_for_one`.
