# An open file escaped its quota if two mounts each removed one of its names

**Found by** an independent test of quotas, run by a model: 64 MiB fitted into 4 MiB in 4 of 4 runs.

**Cause.** A regression from the fix of the [quota of a removed link](quota-of-a-removed-link.md). The open of a linked file reads no
quotas, the first removal no longer recorded its directory, and after the second no shard knows one.

**Fix.** Before a mount removes one of several names of a file that is open for writing and has no known quotas, it reads those of the
other names. They apply if the first write finds no directory. Keeping the directory of the removed name needs no request, but would give a
false `EDQUOT` if the last name was outside its quota.

**Cost.** One more request for such a removal, with a timeout; not measured.

**What remains.** [Other mounts remove all names](uncharged-space.md) before the first write.

**Test.** `file_whose_names_two_mounts_remove_has_the_quota_of_its_last_name`.
