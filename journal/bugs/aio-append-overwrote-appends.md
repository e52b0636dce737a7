# `RWF_APPEND` through `io_submit` overwrote another mount's appends

**Found by** an independent test by a model. Two mounts appended in turn, and 10 of 20 synced records were missing.

**Cause.** The mount read the flags of a write only from the registers of `pwritev2`.

**Fix.** It reads the call's control blocks from the caller's memory, for the flags and for the length of a split append. If their flags differ, it
selects those of the file by `fdinfo`, and then the one by the offset.

**Cost.** Each WRITE of AIO starts a thread that reads `/proc`.

**What remains.** If one call has an append and a later write of the same file that covers the kernel's end of the file, the append counts as that write.

**Tests.** `append_flag_of_io_submit_*`, `split_append_is_atomic_with_the_flag_of_io_submit_*`.
