# The `chmod` of a failed commit replaced a later one

**Found by** an independent test of recorded histories, run by a model. A mount wrote a file, set mode 644 and was cut off. Another
mount set mode 600 and saved a secret. When the first returned, the mode became 644, and nothing was fenced.

**Cause.** Permissions that had joined the data of a failed commit were sent again alone, without a condition or a time limit.

**First fix.** Each such attempt read the inode, and fenced the mount if its ctime was after the `chmod`. But a rename, an append or the
mount's own unlink of another link also raises the ctime. A storage outage then left the whole mount failing until a restart.

**Second fix.** The doubt concerns one file, so only that file failed, and only after a later ctime. But the limit was taken at the failure, when
the mount could have seen the other `chmod` already. Mode 600 became 666 again.

**Fix.** No time decides. The attempt saves the mode bits that the `chmod` removes, which can disclose nothing. If that is not the whole
change, the rest fails like a background write, together with the writes behind it.

| Rejected | Reason |
|---|---|
| Record the ctime at the `chmod` | The mount's own earlier commits raise it too, and the times come from different clocks |
| Compare the mode instead of the ctime | The later `chmod` can set the mode that the file already has, as in the first report |
| Commit each `chmod` at once | A further commit for each file of `tar`, `cp -p` and `install`, and a setuid bit on incomplete contents |
| Store the time of the last change of permissions | A new field in each inode, and a conflict of `chmod` with `chown` still needs this rule |

**Cost.** A `chmod +x` or `chown` is lost with its data. The check and the commit are two requests,
so a `chmod` between them is still replaced, as by any `chmod` that joins uncommitted data.

**Later.** A `chmod` is [no longer deferred](../conditional-changes.md), which has replaced this rule and its tests.

**Former tests.** `chmod_of_a_failed_commit_replaces_no_later_one`, `…_that_its_mount_has_seen`, `permissions_of_a_failed_commit_only_restrict_a_file_that_has_changed`,
`chmod_of_unsaved_data_fences_no_mount_in_a_storage_outage`.
