# `workspace run SOURCE@NAME` failed beside `snapshot create --keep 1`

**Found by** an independent test of the clients, run by a model: 3 of 39 jobs exited with 125, although the series always had a snapshot.
`tree clone` and `tree import` failed in the same way, with `ESTALE`.

**Cause.** The command resolved the reference to a path, and the snapshot was deleted before its use.

**Fix.** After a failure, these three resolve the reference again. They start over if it names another snapshot and the former one is gone, at most 15 times.
A job is never repeated, nor is a preparation that has received a signal.

The regression test then showed a wrong result in 10 of 20 runs: `tree import` succeeded without any file, because `readdir` reports no error while a
removed tree is emptied. An import of a directory now fails unless its source still has a path at the end. That also refuses a source that another mount has moved meanwhile.

**Cost.** One more resolution before each error. `tree usage` and `snapshot delete` still report the deletion.

**Test.** `reference_is_resolved_again_after_the_deletion_of_its_snapshot`.
