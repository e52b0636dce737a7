# Unreported losses

**Problem.** The kernel sends the same FLUSH for a `close` and for a process's exit, and discards the second one's error. So a failed FLUSH does not
show that anyone knows of a loss, and [later calls returned 0](bugs/sync-hid-lost-writes.md).

**Rule.** Each loss of acknowledged changes enters a table of its mount. It leaves at the file's next `fsync`, which fails, at a truncation to 0, or
once the file is removed. Until then each `fsync` of a directory above it, each `tree release` and each rename of the file or such a directory fails once.

| Option | Result |
|---|---|
| Record only losses of closed mappings | Misses a plain write of a process that exits without `close` |
| Count a failed `close` as a report if `/proc` shows that call | `/proc` would decide a result, and most programs ignore that error anyway. Linux does not count it either |
| The first failed call of any kind ends the loss | A script that ignores the status of `sync TREE` would then see `tree release` succeed |
| Calls on directories fail until the file is synced or removed | One user's failed job would fail every `fsync` of a shared directory for good, and the tree could not be released or moved aside |
| **Once for each kind of call and directory** | Chosen. As in Linux, an unrelated caller can take the report |
| Record the loss in the inode, for all mounts | Not built. The usual causes are an outage, a fence and a kill, in which the mount can record nothing. A mark that precedes the stores would cost each closed mapping two log entries, and after a mount's death would fail reads of every file that it had mapped, stored to or not |

**Cost.** A program that has seen its `close` fail, and repairs the file without truncating it, gets one more `EIO` from `fsync`. While the table has an entry, a rename looks up
its source. An entry has about 100 bytes and is never evicted. Its last known ancestors select the calls that look at it, so that an outage of its shard stops no others. So a directory that another mount later moves it into does not report it.

**Replaced test.** `lost_append_fails_the_next_fsync_although_the_stores_are_saved` replaces `known_issue_failed_append_fails_no_fsync_after_the_stores_are_saved`,
which expected no error from that `fsync`. The append was acknowledged and is lost, so the rule requires one `EIO`. The new test asserts it, and that a second `fsync` succeeds.
