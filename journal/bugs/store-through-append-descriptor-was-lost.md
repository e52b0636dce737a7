# A store through an `O_APPEND` descriptor was lost after a remote truncation

Found by an independent test of [the earlier fix](store-after-remote-truncation-was-lost.md), run by a model. Another mount truncated a mapped
file and appended to it, beside local `stat` calls and page faults. A later store was lost in 14 of 772 rounds.

**Cause.** If a file had only direct descriptors, the reply to any thread's GETATTR could lower the size. Only a helper's reply is sent under
the lease for which the other mount's commit waits.

**Fix.** The kernel is made to ignore the replies to other threads. The script then lost 0 of over 1,500.

**What remains, by reading.** Each ignored reply can overtake that of the helper. So any reply may still lower the size after 250 ms, or
while `SEEK_END` or a direct write holds the inode lock.

**Cost.** Frequent `stat` calls can delay the smaller size by 250 ms.

**Test.** `store_through_an_append_descriptor_is_saved_after_a_remote_truncation_needs_linux_6_6`. Without the fix, it failed in 1 of 3 runs.

**Later.** [The write-back rule](../write-back-rule.md) replaced the timeout of 250 ms, and lists what remains.
