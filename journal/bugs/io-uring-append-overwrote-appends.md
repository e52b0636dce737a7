# `RWF_APPEND` through `io_uring` overwrote another mount's append

**Found by** an independent test by a model. Both `fsync` calls returned 0.

**Cause.** The WRITE equals that of a `pwrite` at the kernel's size, and `/proc` shows no arguments of `io_uring` or of a 32-bit program.

**Fix.** Such a caller's write at the kernel's size is conditional. It fails with `EIO` if the client knows of data in its range, and its commit does if the shard has newer data
there. A write into a hole succeeds, so mounts can still fill different ranges of a growing file.

**Cost.** A plain write of such a caller also fails in that position. So does its commit after another mount's truncation or hole that the client has not seen.

**What remains.** The append fails instead of being saved, and `RWF_NOAPPEND` appends.

The same rule for all hidden callers was built and not kept. In a container without `CAP_SYS_PTRACE`, the second sequence of `descriptor_model` got `EIO` without any append flag.
That would hit each program of such a container, whose mount has [a remedy](../../docs/operations.md#containers).

A second attempt also gave each writable handle of a hidden caller the [lease of its size](asynchronous-read-missed-appends.md). The model then passed, and racing appends got `EIO` instead of a loss.
It was not kept either, because each writable `open` of such a container pays for the lease, although hardly any uses the flag. At a round trip of 1 ms, the median `open`, `write` and `close`
took 10 to 16 ms instead of 5.7 to 7.4 ms for a new file, and 7.6 to 10 ms instead of 3.0 to 3.7 ms for an existing one (development build, loaded machine, 3 alternating runs).

**Tests.** `append_flag_of_io_uring_replaces_no_append_*`, `writes_of_io_uring_to_different_ranges_*`, `known_issue_append_flag_of_io_uring_applies_*`.
