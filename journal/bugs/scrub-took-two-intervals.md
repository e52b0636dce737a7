# A scrub could take two intervals to reach a fragment

Found by an independent test of storage nodes, run by a model. A cycle fixes its end at its start, so a fragment written just afterwards
was last in the next cycle.

A cycle now takes half of `scrub_interval`. Extending its end would not suffice: deletions can move a fragment from the start of one
cycle to the end of the next. Cost: the scrub reads twice as fast.

Under client load the pacer also held the scrub to `min_rebuild_rate`, too slow for a full disk of 12 TB. It now only limits a scrub that
is catching up, to twice the scheduled rate.

Tests: `scrub_verifies_a_new_fragment_within_one_interval`, `client_load_does_not_delay_the_scrub_beyond_its_interval`.
