# The update of a base from a job worked only once

**Found by** an independent test by a model. With Go's module cache in the base, the guide's `tree remove jobs/next` was refused, and the next update found that name.

**Cause.** `tree remove` refuses what `rm -rf` refuses, and the cache has directories with mode 555.

**Fix.** `tree remove --force` ignores the modes of the caller's own directories, like the removal of a temporary tree, and the guide uses it. As the default,
it would end the protection of `chmod a-w`. A `chmod -R` in the recipe would materialize the whole clone.

**Test.** `base_with_a_read_only_directory_is_updated_from_a_job_needs_root`. `recipes_of_the_guide_work_for_two_users_with_a_shared_group_needs_root` runs the blocks of the guide itself.
