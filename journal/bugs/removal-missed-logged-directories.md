# `tree remove` deleted protected directories of an owned tree, and fenced the mount of a running job

**Found by** an independent test by a model. An ordinary user moved root's directory between two parents while removing the tree, and the removal
succeeded. The removal of a job that was making directories fenced that job's mount.

**Cause.** The walk listed a directory while its write lease was in force, and listed no subdirectories after the recall. That was right until `mkdir` and
moves of directories were logged, since logged operations ignore fences. A missed directory got no permission check and kept its lease while it was deleted.

**Fix.** The walk checks and lists a directory only once it has no write lease. Below a leased one it only looks for further leases, so that
a tree needs one round of recalls instead of one per level.

**Tests.** `removal_finds_a_protected_directory_that_logged_renames_move`, `removal_of_a_running_job_ends_its_calls_and_fences_no_mount`. Earlier forms passed without
the fix: the simulator's walk takes no time with leader leases, and the remover's lookup recalls the root's lease.
