# The cleanup of one job renamed the workspace of the next

**Found by** an independent test by a model, as a regression of the [fix for another user's directory](temporary-tree-with-foreign-directory.md). A workspace had a directory of root, so its cleanup took 3.9 s for
3,000 files. Meanwhile it was moved or removed, and a retry took its name. The cleanup then renamed the retry's workspace to `.stripefold-workspace-*`, and the retry failed with status 125.

**Cause.** `rename_remainder` emptied the tree through its descriptor, and then renamed whatever had its name.

**Fix.** It checks that the name still has the tree's inode, renames it at once, and only then empties it. So the name is free before the slow part, and a workspace that was moved earlier stays whole.
If the rename fails, the tree is still emptied. No system call renames by inode, so a move and a new workspace that both fall between the check and the rename are still missed, as by `mv`.

**Test.** `cleanup_spares_a_retry_that_starts_while_it_removes_entries_needs_root` and `cleanup_spares_a_retry_and_a_workspace_that_is_moved_after_its_refusal_needs_root`.
An inotify watch sends `SIGSTOP` to the supervisor at a fixed step of its cleanup.
