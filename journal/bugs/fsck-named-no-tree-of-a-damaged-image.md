# `fsck` named no tree of a damaged image

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** If only a deleted file of a clone was damaged, `fsck` failed with the id of an image, and nothing said which clone to remove.

**Fix.** It names each inode of the image whose directory is from elsewhere: the root of a tree, or an inode that was moved out of it.

**Failed attempt.** Naming the lazy directories missed a clone whose entries were all materialized, which keeps its image too.

**Test.** `fsck_fails_for_a_damaged_image_that_makes_no_path_unreadable` with real processes.
