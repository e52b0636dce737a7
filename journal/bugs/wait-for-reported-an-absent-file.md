# `wait-for` returned for an absent file

**Found by** an independent test by a model.

**Symptom.** In a job it looked at the base instead of the workspace. In an owned tree, `rm PATH; wait-for PATH` could return at once.

**Cause.** It took a bind mount for its source, which has the same device number. And the mount answers from committed state, which lacks its own logged changes.

**Fix.** The command compares mount ids, and confirms each answer with a lookup. It asks again every 100 ms while the two disagree.

**Test.** `waiter_in_a_job_sees_the_workspace`, `waiter_does_not_return_for_a_file_whose_removal_is_only_logged`.
