# A rename or link between two owned trees returned before its commit

**Found by** an independent test by a model: after the mount's death, the published result had its previous content.

**Cause.** Only moves of directories compared the trees of their write leases, and one mount's automatic trees share a shard.

**Fix.** All leases of a logged operation must belong to one tree.

**Test.** `rename_and_link_between_owned_trees_are_durable_on_return`.
