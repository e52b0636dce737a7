# `truncate` got `ENOENT` for a name that always existed

**Found by** an independent test by a model, of the fix that marks files before expiry removes them. It showed in 70% of the races with a rename over a file that a pass had kept.

**Cause.** A marked file without a link counted as expired, whoever had removed it.

**Fix.** Only a pass keeps the mark when it drops the last link.

**Test.** `marked_file_that_a_user_removes_has_not_expired`.
