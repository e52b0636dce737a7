# Limits of open files that stay open

Reviews and tests by models listed them as wrong answers.

| Limit | Why it stays | Test |
|---|---|---|
| The position after an append to a file that another mount has resized | The kernel derives it from its cached size before the request, and the reply has no offset. The mount now corrects a size that is too large after the first such append | `known_issue_position_after_an_append_includes_the_appends_of_other_mounts` |
| `splice`, `sendfile` and read-only mappings lag by up to 1 s behind another mount's `close` | They send no request. Not attempted: the lease that [orders writable mappings](mapped-store-mixes-with-earlier-write.md) would close the gap, but would add two log entries to each open that reads | `known_issue_sendfile_of_an_open_descriptor_sees_the_close_of_another_mount_at_once` |
| `EIO` if two mounts change one mapped page after its copy has left the 64 MiB cache | The old bytes are [read from the replaced stripe](evicted-page-copy-gave-eio.md), unless its extents are unknown | `known_issue_evicted_page_is_merged_after_*` |
