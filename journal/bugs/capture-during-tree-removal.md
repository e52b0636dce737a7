# A clone or snapshot during `tree remove` had empty directories

**Found by** an independent test of clones and snapshots, run by a model. With a paused third mount, `tree clone` and
`snapshot create --from` succeeded with 0 of 200 files, and `--keep` then deleted the complete snapshot.

**Cause.** The shards delete their parts of a removed tree at different times. The guard, a check after the capture that
the tree still has a path, used the mount's cached listings. Those stay valid until the removal returns.

**Fix.** The path is resolved again in the shards. The name of a removed tree is locked before any shard deletes, so
that lookup waits or fails. It costs a request per ancestor of the source. Reporting fences to the capture was not
built: a shard does not know which of its roots is that of the capture.

**Test.** `capture_during_the_removal_of_its_tree_is_whole_or_fails`.

**Regression.** An independent check of this fix found that 23 of 120 clones failed with `ENOENT` while an ancestor was renamed
in a loop. The path is now checked up to ten times (`capture_succeeds_while_an_ancestor_is_renamed`).
