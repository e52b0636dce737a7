# A page that is loaded over an own write loses its stores

**Open. Found by** an independent test by a model. Release 0.5.0 has it too.

**Trigger.** Two mounts map a file of 5,000 bytes. The first writes bytes 20 to 4095 through an `O_WRONLY` descriptor, loads the page
and calls `fsync`. The second stores to byte 3585. The first reads 70 MiB of another file through `O_RDWR`, which evicts the page's
copy, and stores to bytes 0 to 2628. After the second's `msync`, the first's fails with `EIO`, and the file lacks its stores.

**Cause,** by reading only. The hash is that of the page with the uncommitted write, but its version precedes that commit.
`recover_base` finds no view of the version after the commit.

**Test.** None yet.
