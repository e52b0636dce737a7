# `fsck` passed a damaged image

**Found by** a model's review of the [fix for accepted losses](accepted-loss-never-ended.md), which caused it.

**Cause.** To end the failures after `remove --accept-data-loss`, `fsck` counted an image's damage only where it made a path unreadable,
whatever had caused it.

**Fix.** It reports each unreadable stripe of an image as `damaged`, unless a storage node was removed and more fragments are missing than the
stripe has parity. Corrupt fragments and silent nodes never count as such a loss.

**Test.** `fsck_fails_for_a_damaged_image_that_makes_no_path_unreadable`.
