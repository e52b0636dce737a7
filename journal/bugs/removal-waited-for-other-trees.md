# `tree remove` waited for unrelated removals

**Found by** an independent test of the clients, run by a model. The removal of two names with a hard link took 17 s behind a tree of
300,000 names. Behind a removed clone whose image was lost, each such removal waited for ten minutes.

**Cause.** The command waited until no shard had any detached directory, because those did not record their tree.

**Fix.** A detached directory records the root of its tree. The command asks each shard to delete that tree's names ahead of the
background deletion, and to answer once they and their links are gone. It needs protocol version 4, and still waits for trees that were
removed before that was active.

**Test.** `removal_with_a_hard_link_does_not_wait_for_a_newer_tree_of_its_shard`.
