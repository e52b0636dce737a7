# Two mounts that appended to and read one file waited for each other

Found by an independent test of the mount, run by a model. With `O_RDWR | O_APPEND` and a reader on each mount, `fsync`
repeatedly took 2.5 s. It came with the [lease of mapped pages](mapped-store-mixes-with-earlier-write.md).

**Cause.** A READ keeps its page locked while it waits for the commit of its mount's appends. That commit waited for the other
mount to drop its pages, which waited for such a READ.

**Fix.** A revocation waits at most 50 ms for such a READ, as for a truncation. The invalidation continues afterwards.

**Cost.** Each such cycle still takes 50 ms. A store that overlaps a longer wait is merged by comparison.

**Test.** `readers_behind_the_appends_of_two_mounts_do_not_wait_for_each_other`.
