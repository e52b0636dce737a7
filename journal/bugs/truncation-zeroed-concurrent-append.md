# Another mount's append during a local truncation was saved as zeros

Found by a model with the load script of an independent test, in 4 of 162 rounds. One mount stored to a mapped header, read the file and
truncated it. A record that another mount appended right after that truncation was replaced by zeros.

**Cause**, from a trace of the mount's requests. A reader saw the smaller size before the kernel did, so a helper's SETATTR waited for the
truncation's inode lock. By then the file had grown. The mount still took the size from before the truncation for the kernel's, and sent a
reply that raised it. The kernel zeroes the page from the old size in that case, and the write-back took the zeros for stores.

**Fix.** The first SETATTR of a helper after a truncation is refused if the file has grown. The helper reads the size again.
A script with only these calls had zeros in 17 of 830 rounds before, and in 0 of 1,414 afterwards.

**Cost.** At most one more helper after a truncation.

**Test.** `remote_append_during_a_local_truncation_is_not_saved_as_zeros`.
