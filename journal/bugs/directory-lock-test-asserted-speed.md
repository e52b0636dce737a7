# A test of directory locks asserted the machine's speed

**Found by** a run of CI on a virtual machine with 49% steal time. One step of
`concurrent_changes_of_a_stable_split_directory_do_not_wait_for_entry_timeouts` took 6.2 s, against a limit of 5 s.

**Cause.** The test compared the total time of 64 serialized `mkdir` calls with a quarter of an entry timeout. In that run they took
97 ms each, and the two calls of the `mkdir` step 92 ms each. A wait for an entry timeout takes about 20 s or more.

**Wrong guesses.**

- The [exact `stat` of split directories](hot-directory-showed-synthetic-times.md). On one loaded machine the step took 0.71 to 0.94 s
  with 0.3.0, and 0.74 to 0.92 s with that change (release builds, four runs each).
- A revocation's wait of up to 100 ms for late replies. Three instrumented runs had 27 such waits, all below 10 ms.

**Fix.** Each step also runs on one mount alone, which takes about as long: 1.0 and 1.5 s against 1.2 and 1.3 s on a loaded machine. The
limit is five times that, but at least the former 5 s and less than an entry timeout. The product did not change. With the
resolution of deadlocks removed, a step takes 27 to 51 s.

**Failed attempt.** The first replacement subtracted a run of both mounts without cached names. An independent review, run by a model,
found that it would hide any stall that both runs share.

## Why the step `with-fstat` of a split directory is the slowest

It took 1.1 to 1.9 s in 17 runs of a debug build on a loaded machine, and 0.6 to 1.2 s on one mount. No run waited for an entry timeout.
Each `fstat` of a split directory that is changing asks the other partitions for their times, and the step's four threads repeat that without a pause.
With release 0.4.0, 64 `mkdir` calls on two mounts were accompanied by 1,883 `GetPartitionReport` requests, against 191 on one mount and none without
`fstat`. The other request counts stayed about the same. That load competes with the serialized `mkdir` calls for the CPU, and the baseline has a tenth of it,
so the ratio can grow on a starved machine. Neither the test nor the product was changed.
