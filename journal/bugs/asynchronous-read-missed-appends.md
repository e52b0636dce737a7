# An asynchronous read of an append descriptor missed saved data

**Found by** an independent test by a model. With `O_RDWR | O_APPEND`, 120 of 120 reads through `io_uring` or AIO returned 0 after another mount's append.

**Cause.** That handle is direct, and `fuse_direct_IO` ends a read at the kernel's size without a request.

| Option | Result |
|---|---|
| Use the page cache for such a handle | Not built. Each append would be joined from parts, and could fail beside a remote truncation |
| Give the kernel a size that is too large | Not built. It is the offset of the next append, and the limit of a mapping |
| **Keep the lease of the file's data, and raise the size before each acknowledgement** | Chosen |

**Fix.** The last option. The next lease is taken before that acknowledgement too, so no commit returns in between.

**Cost.** Such an `open` takes a lease. Another mount's commit waits for a grant, a query and a resize on each mount that has such a handle.
With two mounts in turn, the median append with `fsync` took 3.7 to 4.3 ms, and 1.2 to 1.3 ms with `O_WRONLY` (development build, loaded machine, 3 alternating runs).

**What remains.** As for mapped pages, the acknowledgement waits for at most half of `lease_term`, and not in a deadlock of two commits. The read then lags until the poll.

**Test.** `asynchronous_read_of_an_append_descriptor_returns_a_remote_append`.
