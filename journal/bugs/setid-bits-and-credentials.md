# Setuid and setgid bits ignored groups and capabilities

A known difference from ext4, listed by a model's review of the documents. A member of a file's supplementary group lost
its setgid bit, `fallocate` and `copy_file_range` took user 0 for `CAP_FSETID`, and another user's `chown(path, -1, -1)`
returned 0 while the file was open for writing.

A request has neither groups nor capabilities, and that `chown` sends the same SETATTR as a write. The mount now reads
all three from `/proc`, which costs each `fallocate` and `copy_file_range` a read there. For a hidden caller nothing else
shows them, so it keeps the previous results.

Test: `setid_bits_follow_the_groups_and_capabilities_of_the_caller_needs_root`.
