# A restore brought back a removed tree

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A backup followed `tree remove` of 600,000 files. After restore and repair, a third of them were in
`/lost+found`.

**Cause.** The repair waited 20 s for the deletion, and then aborted it.

**Fix.** It waits as long as the shards' garbage keeps growing. Keeping the fences instead was rejected: after a partial
rollback, a directory that was moved out can have its old name in the removed tree.

**Cost.** A repair first finishes the deletion. It needs protocol version 4.

**Test.** `tree_whose_removal_is_in_the_backup_stays_removed` in the simulator.
