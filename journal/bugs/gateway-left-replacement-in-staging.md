# A disconnect left a replacement in the staging directory

**Found by** an independent test by a model. About 35 of 270 interrupted uploads stayed charged to the root's quota for a day.

**Cause.** hyper dropped the handler between the link and the rename.

**Fix.** The publication runs in a task of its own. It keeps the staged name for all its attempts, so a replacement whose directory
is removed meanwhile creates that again, where it used to get 503.

**Test.** `disconnect_during_a_replacement_leaves_nothing_in_staging`, `replacement_recreates_a_directory_that_is_removed_with_its_target`.
