# SIGKILL did not end an `msync` under a range lock

Found by independent tests of the mount, run by models. In a metadata outage the process ended 18.5 s after the signal.

**Cause.** The write-back waited for the shard to log the claim of its pages, and the kernel's wait for a write-back is
uninterruptible.

**Fix.** The client accepts the pages at once. Their commit waits for the claim, and fails with it.

**Test.** `write_back_under_a_range_lock_does_not_wait_for_the_shard`.
