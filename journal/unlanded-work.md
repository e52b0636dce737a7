# Work after 0.3.0 that did not land

After f1f088c, one body of work mixed fixes with features, speed work and the move of the shards' state into its own crate. CI
refused it, because `tree usage` on a restricted mount failed now and then, which was a bug of 0.3.0. Its commits are lost, and only
its final tree survived.

Release 0.4.0 took only its fixes, each of which has an entry in [bugs](bugs/). Release 0.5.0 took most of the rest: repacking, the
rebuild's rate control, fewer commits for a publication, snapshots of changed trees, the crate `stripefold-shard` and the glossary.

| Not ported | Reason | Code |
|---|---|---|
| The release of [sparse images](repacking.md#from-the-unlanded-tree) | It only returns space, and a mistake in it deletes data. The [leak](bugs/uncharged-space.md#the-last-file-of-a-clone) is open | `experiments/sparse-image-release.patch` |
| [Longer log batches under load](batch-intervals.md) | No job gained | `experiments/batch-intervals.patch` |
| [Partial sums](rebuild.md#partial-sums-and-repair-efficient-codes) in a rebuild | The same rate at a higher p99 | `experiments/partial-sums.patch` |
| Equal inode numbers in two snapshots | [Rejected](inode-numbers.md) | None |

`git show f9254e6b:experiments/unlanded-work.patch` prints the whole tree as a patch for f1f088c, without one binary fixture.
