# One user could exhaust a mount's memory, while small imports were refused

Independent tests, run by a model, took a mount beyond 5 GiB with an archive of 64,000 hard links to a file with large attributes, and
with 24 concurrent clones of a million files. The 61st concurrent import failed however small it was, and so did the publications of
eight simultaneous jobs.

An import charged a hard link like an empty file, although the image repeats its inode. It reserved 68 MiB of buffers at its start,
and never waited. Captures had limits only per command.

Imports and captures now share one budget of 4 GiB, and charge their estimate as it grows. Plain waiting would deadlock, because each
holds its part until its end. So 3.25 GiB belong to one request at a time, which never waits again, and the others share 384 MiB.
The first 1 MiB of each is free, so that an idle import cannot block small ones.

The first version caused a regression, which an independent test by a model found: 12 imports of one stream through `tee` waited for
each other forever, and blocked snapshots. Each kept a charge for 68 MiB of write buffers while it waited for input. An import now keeps
only its open pack. Packs that are being stored share another 128 MiB, which returns without further input. Imports with very many
entries can still wait for each other, so a wait fails after 5 minutes.

Cost: two imports at a time can use their full write concurrency, one import can use 3.25 instead of 4 GiB, and captures of over a million inodes run one at a time.

Tests: `imports_are_charged_for_the_memory_that_they_hold`, `charges_wait_for_the_budget_without_a_deadlock`,
`idle_holder_causes_a_timeout_and_blocks_no_write`.
