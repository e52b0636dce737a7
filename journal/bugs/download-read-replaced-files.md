# `files get` read files that had been replaced since the listing

**Found by** an independent test of the clients, run by a model. After a rename over a file during a slow download of its directory,
the archive had the replaced content. After `garbage_retention`, the command failed with `ESTALE`. Release 0.3.0 has it too.

**Cause.** Files and subdirectories were opened by the inode ids of the listing.

**Fix.** Each name is looked up again just before its use. That costs a request for each entry that is no longer cached.

A name that has been removed, or has changed between a directory and another kind, keeps the listed inode. The command still fails
if that inode has been collected. Skipping such names would turn the removal of the directory into an incomplete archive with status 0.

**Test.** `download_reads_the_entries_that_replace_listed_ones`.
