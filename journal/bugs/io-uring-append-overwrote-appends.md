# `RWF_APPEND` through `io_uring` overwrote another mount's append

**Found by** an independent test by a model. Both `fsync` calls returned 0.

**Cause.** The WRITE equals that of a `pwrite` at the kernel's size, and `/proc` shows no arguments of `io_uring` or of a 32-bit program.

**Fix.** Such a caller's write at the kernel's size is conditional. It fails with `EIO` if the client knows of data in its range, and its commit does if the shard has newer data
there. A write into a hole succeeds, so mounts can still fill different ranges of a growing file.

**Cost.** A plain write of such a caller also fails in that position. So does its commit after another mount's truncation or hole that the client has not seen.

**What remains.** The append fails instead of being saved, and `RWF_NOAPPEND` appends.

The same rule for all hidden callers was built and not kept. In a container without `CAP_SYS_PTRACE`, the second sequence of `descriptor_model` got `EIO` without any append flag.
That would hit each program of such a container, whose mount has [a remedy](../../docs/operations.md#containers). It could be kept if each writable handle of a hidden caller had the
[lease of its size](asynchronous-read-missed-appends.md), so that only a real race fails. That lease triples the time of each other mount's commit.

**Tests.** `append_flag_of_io_uring_replaces_no_append_*`, `writes_of_io_uring_to_different_ranges_*`, `known_issue_append_flag_of_io_uring_applies_*`.
