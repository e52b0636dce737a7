# The `chmod` of a failed commit replaced a later one

**Found by** an independent test of recorded histories, run by a model. A mount wrote a file, set mode 644 and was cut off. Another
mount set mode 600 and saved a secret. When the first returned, the mode became 644, and nothing was fenced.

**Cause.** Permissions that had joined the data of a failed commit were sent again alone, without a condition or a time limit.

**First fix.** Each such attempt read the inode, and fenced the mount if its ctime was after the `chmod`. But a rename, an append or the
mount's own unlink of another link also raises the ctime. A storage outage then left the whole mount failing until a restart.

**Fix.** The doubt concerns one file, so only that file fails. After a later ctime, the attempt saves the mode bits that the `chmod` removes,
which can disclose nothing. If that is not the whole change, the rest fails like a background write, together with the data behind it.

| Rejected | Reason |
|---|---|
| Compare the mode instead of the ctime | The later `chmod` can set the mode that the file already has, as in the first report |
| Commit each `chmod` at once | A further commit for each file of `tar`, `cp -p` and `install`, and a setuid bit on incomplete contents |
| Store the time of the last change of permissions | A new field in each inode, and a conflict of `chmod` with `chown` still needs this rule |

**Cost.** A `chmod +x` or `chown` is lost with its data if the file changes during the outage. The check and the commit are two requests,
so a `chmod` between them is still replaced, as by any `chmod` that joins uncommitted data.

**Tests.** `chmod_of_a_failed_commit_replaces_no_later_one`, `permissions_of_a_failed_commit_only_restrict_a_file_that_has_changed`,
`chmod_of_unsaved_data_fences_no_mount_in_a_storage_outage`.
