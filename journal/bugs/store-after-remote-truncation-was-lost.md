# A store after a remote truncation and append is lost

Open. Found by an independent test of the mount, run by a model. The calls are sequential: another mount shortens a mapped file, this
mount calls `stat`, and the other mount appends beyond the former size and closes. A store to that record is then not saved although
`msync` returns 0, in 10 of 20 rounds. Without the `stat`, or with 100 ms between the calls, 0 of 20 were lost.

**Cause (inferred).** The `stat` starts to lower the kernel's size in the background. Until that ends, a READ does not
[raise the size](store-to-remote-append-was-lost.md), so it loads the record beyond the size at which a write-back ends.

**Test.** `known_issue_sometimes_store_after_a_remote_truncation_is_saved`.
