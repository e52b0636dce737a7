# An unbuffered write was sent twice

**Found by** a model, in the metrics of streams on 400 nodes.

**Symptom.** Mounts sent 238,000 fragments and waited for 183,000, with only 555 rewritten stripes. The nodes stored 38 GB for data that needs 29.5. The
surplus stayed until the sweep, on disks that were already small for the number of mounts.

**Cause.** A mount polls each write once without copying its bytes, and drops and repeats it if it has to wait. A write beyond the mount's share of the write
reserve stores its stripe before it returns, and that first poll had already sent all fragments.

**Fix.** Such a write yields once before it sends anything.

**Test.** `unbuffered_write_that_is_cancelled_after_one_poll_sends_nothing`.
