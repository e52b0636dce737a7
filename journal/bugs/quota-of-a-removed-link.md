# An open file got the quota of a link that was removed earlier

Found by an independent test of quotas, run by a model. An open file outside any quota got a second link below one, and lost it again. After
another mount had removed its last name, its writes failed with `EDQUOT`.

**Cause.** A regression from a fix of [uncharged space](uncharged-space.md). The mount recorded the directory of each name that it removed as the file's last one.

**Fix.** It records the directory only if the reply has a link count of 0, or the cached count before the removal was not above 1. That costs one
more cache lookup. By reading, an outdated cached count can still select the wrong directory.

**Test.** `file_that_another_mount_unlinks_does_not_get_the_quota_of_a_removed_link`.
