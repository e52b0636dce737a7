# The warnings of a restore or repair were not printed

**Found by** the model that fixed the restore, when it ran a finder's script and saw no notice of an incomplete backup.

**Cause.** The recovery code logs its waits and its incomplete backups, but the `admin` commands installed no logger.

**Fix.** They print those warnings to standard error. It costs nothing.

**Test.** `restore_names_a_backup_without_its_file_data`.
