# Idle open files slowed each lock

**Found by** an independent test by a model. Beside 1,000 idle `O_RDWR` files, a handover took 1.3 to 2.4 s. Beside 3,000 open files, an uncontended lock took 4 to 28 ms.

**Cause.** FUSE reports neither a mapping nor a store, so a handover writes back each file that can have one. Each got two new threads, and read up to 256 descriptors in `/proc`.
The lock itself looked each open file up in four tables.

| Fix, in a debug build at a load average near 35 | Handover beside 1,000 files |
|---|---|
| The helpers of one save share an index of the descriptors | 0.41 to 0.46 s |
| They also reuse their threads | 0.09 to 0.13 s |

A file now remembers the lease under which a lock has verified it, and is examined again only after that lease or its term.

**Rejected.** One `syncfs` would visit only dirty files, but nothing shows when its write-backs have all arrived: a truncation or an `fsync` suspends those of its file.
Dropping an idle file's pages would let later saves skip it, but loses the bytes of a direct read into its mapping.

**Tests.** `series_of_write_backs_reads_each_descriptor_once`, `idle_helper_takes_the_next_job_…` and those in `lock_refreshes.rs`.
