# On a slow network, the size did not fall beside remote commits

Found by an independent test of the mount, run by a model. With a one-way delay of 2 or 6 ms, another mount truncated a file once and kept
appending. 21 of 48 `SEEK_END` calls took 2 s or more, and one failed with `EIO` after 20 s. Reads of a file that was being rewritten stalled too.

**Cause.** The mount waited 10 ms for a helper's GETATTR. Its next check of the size then made the kernel ignore that reply. Since the
[reply takes a lease](store-after-remote-truncation-was-lost.md), it needs several round trips.

**Fix.** That timeout doubles, up to 1 s. At 6 ms, the longest of 24 seeks then took 0.5 s, and the longest of 74 reads 0.7 s.

**Cost.** A request that blocks the helper notices the smaller size only after the longer timeout.

**Test.** `seek_after_a_remote_truncation_succeeds_on_a_slow_network`.
