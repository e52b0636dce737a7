# An open file ignored the quota of its new name for 1 s

**Found by** an independent test of the clients, run by a model. A user linked an open file below a limit of 2 MiB and wrote 200 MiB.

**Cause.** An open file lists its quotas once per second. Listing them again would not have been enough, because the file's shard
learns of a name in another shard, or of a written-back rename, only later.

**Fix.** An own link or rename that changes quotas makes the mount's open files list theirs again. For 3 s that list also includes
the new name's directory. Another mount's link or rename is still noticed after 1 s, like a new quota, because no lease covers a file
that is being written.

**Test.** `open_file_gets_the_quota_of_its_own_new_name_at_once`.
