# One user could exhaust a mount's memory, while small imports were refused

Independent tests, run by a model, took a mount beyond 5 GiB with an archive of 64,000 hard links to a file with large attributes, and
with 24 concurrent clones of a million files. The 61st concurrent import failed however small it was, and so did the publications of
eight simultaneous jobs.

An import charged a hard link like an empty file, although the image repeats its inode. It reserved 68 MiB of buffers at its start,
and never waited. Captures had limits only per command.

Imports and captures now share one budget of 4 GiB, and charge their estimate as it grows. Plain waiting would deadlock, because each
holds its part until its end. So 3.25 GiB belong to one request at a time, which never waits again, and the others share 512 MiB.
The first 1 MiB of each is free, so that an idle import cannot block small ones.

Cost: one import can use 3.25 instead of 4 GiB, and captures of over a million inodes run one at a time.

Tests: `imports_are_charged_for_the_memory_that_they_hold`, `charges_wait_for_the_budget_without_a_deadlock`.
