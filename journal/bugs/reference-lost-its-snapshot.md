# `workspace run SOURCE@NAME` failed beside `snapshot create --keep 1`

**Found by** an independent test of the clients, run by a model: 3 of 39 jobs exited with 125, although the series always had a snapshot.
`tree clone` and `tree import` failed in the same way, with `ESTALE`.

**Cause.** The command resolved the reference to a path, and the snapshot was deleted before its use.

**Fix.** After a failure, these three resolve the reference again. They start over if it names another snapshot and the former one is gone, at most 15 times.
A job is never repeated, nor is a preparation that has received a signal.

**Cost.** One more resolution before each error. `tree usage` and `snapshot delete` still report the deletion.

**Test.** `reference_is_resolved_again_after_the_deletion_of_its_snapshot`.
