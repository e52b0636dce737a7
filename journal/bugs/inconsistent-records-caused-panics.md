# Inconsistent records with valid checksums caused panics

**Found by** the seeded inputs of the fuzz target `disk_records`: 102 of 672 batches of 200 inputs panicked.

| Panics | Record | Fix |
|---|---|---|
| 41 | A placement group's cohort out of order | The controller's state is checked when it is loaded |
| 37 | A Raft group with an unknown node | The same |
| 10 | The controller's sequence at the end of its range | The same |
| 10 | A session's timeout at the end of its range | The drift margin saturates |
| 3 | A checkpoint's index at the end of its range | It is checked when the log is opened |
| 1 | A directory's change count at the end of its range | It wraps |

A failed check counts as damage of the node's disk. The target's inputs leave out the new checksums of values, which would otherwise refuse nearly all of them.

**Test.** `mutated_disk_records_cause_no_panic`.
