# Work after 0.3.0 that did not land

After f1f088c, one body of work mixed fixes with features, speed work and the move of the shards' state into its own crate. CI
refused it, because `tree usage` on a restricted mount failed now and then, which was a bug of 0.3.0. Its commits are lost, and only
its final tree survived.

Release 0.4.0 takes only fixes, so those were ported one by one, and each has its entry in [bugs](bugs/). The whole tree is
`experiments/unlanded-work.patch`, which applies to f1f088c and lacks one binary fixture. It also has the journal entries and
measurements of what was not ported:

- The release of sparse images, and equal inode numbers in two snapshots, which [was rejected](inode-numbers.md).
- Fewer commits for a publication.
- The crate `stripefold-shard`, a glossary, and many renames.

Its changelog is no guide to this repository's releases.
