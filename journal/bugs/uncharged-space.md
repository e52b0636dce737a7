# Space that no quota counts

**Found by** a model that read the manual.

## Open files without a name

Usage is a sum over names. So a process that wrote to a deleted log file, or to an `O_TMPFILE`, could fill the cluster from below a quota.

The first fix kept each such file below the limit. It missed writes into holes, as after `ftruncate`, and any number of such files could exist.

A mount now sums the committed bytes of the open files that it has written without a name, and each of its writes must leave room for that
sum. `df` there subtracts it. Links, renames and clones ignore it, since a link of such a file would count it twice. The cost is that
a refusal waits 2 s while the sum is not zero, because the kernel reports a last `close` late.

An independent test, run by a model, then fitted 30 MiB under a quota of 8 MiB with `open`, `unlink` and one `write` per file. An open file
learned its link count only from its next commit. A write below a quota now looks it up in the mount's cache.

The next such test wrote 100 MiB under 8 MiB. Before the first write, it also removed the directory or had moved the file, so nothing led to
the quota. An open for writing now reads the quotas, and a file without a name keeps them. That moves the first write's lookup into the open, for at most
100 ms. A test of that fix showed a request in each warm open of a renamed or linked file, so those are exempt again:
`open_for_writing_does_not_query_the_names_of_a_linked_file`.

Two more independent tests showed that a moved and unlinked file then had its former quota or none, because no shard records its last name. The mount
that removes a name of an open file now records the directory and its cached ancestors. The file has the quotas of the nearest one that still has a path.
That costs one cache lookup per removal or rename, and no request. A file also joins the sum when the reply to its commit shows that it has no name.

**Open:** other mounts do not see the sum, and `restart-mount` passes on neither it nor those quotas. A moved file still has its former quota or none if
another mount or `tree remove` removes it before its next write. The shard would have to record the last directory, under a new version.

| Option | Why it was not built |
|---|---|
| Charge the last parent until the purge | Every removal would free its quota only after `garbage_retention`. The parent can be removed first, and the charge then reaches no ancestor |
| Charge it while a session pins it | The same lost parent. Each ancestor would need its own record, as for snapshots, and no rename of an ancestor could move it |
| Let the mount hold credit for it | Other mounts would get `EDQUOT` after `request_timeout`, while `df` and `quota show` report room |

Tests: `open_file_without_a_name_stays_within_its_quota`, `open_file_without_a_name_leaves_no_room_for_another_file_until_its_close`,
`holes_of_an_open_file_without_a_name_are_filled_only_up_to_its_quota`, `single_write_after_an_unlink_leaves_no_room_for_another_file`,
`open_file_of_a_removed_directory_stays_within_its_quota`,
`moved_and_unlinked_file_has_the_quota_of_its_last_name`, `file_that_was_moved_before_its_open_keeps_the_quota_of_its_last_name`,
`open_file_without_a_name_leaves_a_quota_with_its_last_directory`, `single_write_after_an_unlink_by_another_mount_leaves_no_room_for_another_file`,
and for the open part `known_issue_open_file_without_a_name_stays_within_its_quota_after_a_restart`,
`known_issue_moved_file_that_another_mount_unlinks_keeps_the_quota_of_its_last_name` and
`known_issue_open_file_without_a_name_leaves_no_room_for_another_mount`.

## The last file of a clone

**Open.** A clone refers to the stripes of other shards only through its image, which is what makes it take constant time. So the image
and all its stripes stay until the last file from it is purged. To release it earlier, each surviving file would have to be rewritten or
get holds of its own, by a background task that knows that no lazy directory is left. The [unlanded](../unlanded-work.md) repacking
does that as a new feature. A mistake there deletes data, so it was not ported for a leak of space.

Test: `known_issue_last_file_of_a_clone_keeps_only_its_own_data`.
