# `rm -rf` fenced a restricted mount

**Found by** an independent test by a model, with files that had a hard link outside the subtree, and after a partition that outlasted `garbage_retention`.

**Cause.** Each request repeats all unconfirmed operations, and the node authorized all of them against the present state. An applied removal had itself ended the access.

**Fix.** An applied operation needs no permission. Its report omits each inode that the client may no longer see, since a modified client could name any inode at an applied position.

**Tests.** `restricted_mount_repeats_the_removal_of_files_with_outer_links`, `restricted_mount_replays_the_removal_of_a_purged_directory`.
