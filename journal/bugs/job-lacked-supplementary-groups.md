# An ordinary user's job had only its primary group

**Found by** an independent test by a model. `patch`, `cp -a`, `rsync -a` and `fakeroot` failed with `EINVAL`, but only inside the job.

**Cause.** Its user namespace mapped one user and one group.

**Fix.** The mount [maps the caller's groups](../job-groups.md).

**Test.** `job_patches_a_file_of_a_supplementary_group_needs_root`, `job_maps_exactly_the_ids_of_its_user_needs_root`, and for the open part
`known_issue_job_copies_an_acl_that_names_another_user_needs_root`.
