# A write-only descriptor kept an outdated size

**Found by** an independent test by a model. Two mounts took turns with `SEEK_END`, `write` and `fsync`, and 10 of 20 records were overwritten.
Two mounts also got one lock from `SEEK_END`, and `RLIMIT_FSIZE` refused appends to a log that another mount had emptied.

**Cause.** The mount raised the kernel's size, polled a file and refreshed it at a lock only if a handle could read its pages. It relied on the reply to the
GETATTR of `SEEK_END`, which the kernel discards after the invalidation that the same request sends.

**Fix.** Each rule about the size applies to each open file. Only the invalidation of pages still depends on readers.

**Cost.** A write-only file that is open for over 500 ms is polled, which takes a query or a data lease in a busy directory.

**What remains.** The kernel computes a lock from `SEEK_END` and checks `RLIMIT_FSIZE` before any request, so both lag until the poll.

**Tests.** `seek_to_the_end_of_a_write_only_descriptor_*`, `cached_size_of_a_write_only_descriptor_*` and `descriptor_model`.
