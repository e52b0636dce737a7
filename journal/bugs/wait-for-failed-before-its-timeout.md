# `wait-for` failed before its timeout

**Found by** an independent test by a model.

**Symptom.** It failed or hung behind a local symlink, failed if it started in an outage, and failed while `cp -a` had a directory on the path at mode 700.

**Cause.** It chose its mount from the lexical ancestors, took `EIO` for an absent directory, and took `EACCES` for final.

**Fix.** It follows the path as the kernel does, and repeats that after `EIO`. The mount subscribes to a directory that the caller cannot search. So a lasting denial now ends only at the timeout.

**Test.** `waiter_follows_a_local_symlink_to_a_replaced_or_absent_directory`, `waiter_that_starts_in_an_outage_outlasts_it`, `waiter_outlasts_a_directory_that_it_cannot_search_yet_needs_root`.
