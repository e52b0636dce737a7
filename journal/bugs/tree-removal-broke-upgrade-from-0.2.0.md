# `tree remove` made nodes of 0.2.0 discard their replicas

**Found by** an independent test of the operator's tools, run by a model, during a rolling upgrade. It came with the
[exact link counts for old trees](link-count-after-removal-of-split-directory.md).

**Cause.** A shard tells the coordinator of a removal that the tree can have hard links with a variant that 0.2.0 cannot decode. That
needed no check of the version while only the marks of version 3 caused it. Then each directory from before the marks caused it too.

**Fix.** The variant is sent only once version 3 is active. Until then a mount waits for the deletion of each removed tree, so link counts
stay exact. That wait is the cost. The shards cannot tell one tree's deletion from another's then, so even the removal of an empty directory
waits until no shard has any deletion pending. An independent test, run by a model, showed that beside jobs that kept removing clones.

**Tests.** The test of the upgrade from a previous binary now removes trees. The other was deleted with the code for programs before 0.4.0.
