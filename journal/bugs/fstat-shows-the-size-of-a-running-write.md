# `fstat` shows the size of a running write before the kernel has it

**Found by** an independent test of the mount, run by a model.

**Symptom.** On one mount, a thread stored below the size from `fstat` while another extended the file. Beside a sparse `pwrite`, the page fault
failed in 13 of 164 rounds. Beside a `ZERO_RANGE`, the store was erased in 1 of 83 and 2 of 24 rounds. Neither happened on ext4. 0.3.0 was not tried.

**Cause** (by reading). `include_mapped_stores` returns the client's size, which the kernel reports but does not adopt during that call.

**Fix.** None was attempted; no time remained to test one.

**Test.** `mapping_reaches_the_size_that_fstat_shows_during_a_write`. The erased store has none.

**Later.** Since [the write-back rule](../write-back-rule.md), that test passes.
