# A restore took a lost stripe for the release of an older backup

**Found by** an independent test of the operator's tools, run by a model. It came with [an earlier fix](restore-released-older-backup.md).

**Symptom.** After three storage nodes were lost, a restore released an older backup, and its intact data was deleted.

**Cause.** A stripe without fragments counted as deleted, and so as proof of a release. A short stripe has only three, which can all be lost.

**Fix.** That inference was first limited to clusters that had lost no storage node, and [then removed](restore-released-backup-beside-outdated-disks.md).

**Test.** `restore_keeps_an_older_backup_that_has_lost_a_whole_stripe`.
