# Two mounts that truncated one file waited for each other

Found by independent tests of the mount, run by models. Two mounts wrote or stored to a file through `O_RDWR` descriptors and
called `ftruncate`. Each round took 2.5 s. It came with the [lease of mapped pages](mapped-store-mixes-with-earlier-write.md).

**Cause.** A mount acknowledged the revocation of that lease once the kernel had written its pages back. `fuse_do_setattr`
suspends write-back until the reply to a truncation, and that reply waited for the other mount's acknowledgement.

**Fix.** A revocation waits at most 50 ms for a truncation of its own mount. The invalidation continues afterwards. Answering
the SETATTR before its commit would end the cycle too, but `ftruncate` would return before other mounts see it.

**Cost.** Such a round takes 50 to 100 ms. A store that overlaps a longer truncation of its own mount is merged by comparison,
as it was after 2.5 s.

**Test.** `truncations_of_a_file_that_two_mounts_map_do_not_wait_for_each_other`.
