# A staging directory of another user failed the owner's snapshots

**Found by** an independent test by a model. Beside another user's publications, 16 to 19 of 20 snapshots got `EACCES`. After a gateway's first replacement, all did.

**Cause.** A capture included these directories, which have mode 700.

**Fix.** A capture and `files get` omit each private directory with a staging name. The records of temporary trees would not cover the gateway, nor a tree whose
removal was refused, and would drop running workspaces from snapshots. Omitting only unreadable ones would leave a snapshot by root that the owner cannot clone.

**Test.** `snapshot_succeeds_during_a_publication_of_another_user_needs_root`, `copies_omit_only_private_staging_directories_needs_root`.
