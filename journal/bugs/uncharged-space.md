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
`open_for_writing_does_not_query_the_names_of_a_linked_file`. A file that is moved and unlinked before its next write has its former quota or none, because
the shard does not record its last name: `known_issue_sometimes_moved_and_unlinked_file_has_the_quota_of_its_last_name`.

**Open:** other mounts do not see the sum, and `restart-mount` passes on neither it nor those quotas. A file is not in it until a write after the mount has learned that it has no name, which takes a
commit or a `stat` if another mount has removed the name.

| Option | Why it was not built |
|---|---|
| Charge the last parent until the purge | Every removal would free its quota only after `garbage_retention`. The parent can be removed first, and the charge then reaches no ancestor |
| Charge it while a session pins it | The same lost parent. Each ancestor would need its own record, as for snapshots, and no rename of an ancestor could move it |
| Let the mount hold credit for it | Other mounts would get `EDQUOT` after `request_timeout`, while `df` and `quota show` report room |

Tests: `open_file_without_a_name_stays_within_its_quota`, `open_file_without_a_name_leaves_no_room_for_another_file_until_its_close`,
`holes_of_an_open_file_without_a_name_are_filled_only_up_to_its_quota`, `single_write_after_an_unlink_leaves_no_room_for_another_file`,
`open_file_of_a_removed_directory_stays_within_its_quota`, and for the open part `known_issue_open_file_without_a_name_stays_within_its_quota_after_a_restart`,
`known_issue_single_write_after_an_unlink_by_another_mount_leaves_no_room_for_another_file` and
`known_issue_open_file_without_a_name_leaves_no_room_for_another_mount`.

## The last file of a clone

**Open.** A clone refers to the stripes of other shards only through its image, which is what makes it take constant time. So the image
and all its stripes stay until the last file from it is purged. To release it earlier, each surviving file would have to be rewritten or
get holds of its own, by a background task that knows that no lazy directory is left. The [unlanded](../unlanded-work.md) repacking
does that as a new feature. A mistake there deletes data, so it was not ported for a leak of space.

Test: `known_issue_last_file_of_a_clone_keeps_only_its_own_data`.
