# Two callers took a short page of extents for a whole one

Found by a model that read [the limit on staged bytes](../simultaneous-mounts.md), under which a busy node ends a page after 32 KiB.

**Cause.** `get_file_version` and `is_stripe_referenced` read one page. So the download of a growing file could end early, and `fsck` could take a damaged stripe for garbage if its range was overwritten during the check.

**Fix.** Both read the following pages too.

**Test.** `file_version_is_complete_while_the_pages_of_extents_are_short`. The change in `fsck` has no test, because it needs a write between its two reads.
