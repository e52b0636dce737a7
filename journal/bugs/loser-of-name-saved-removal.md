# The loser of a name saved a removal in another shard

**Found by** an independent test of the client, run by a model. A mount that was cut off created a lock file in its owned tree
and unlinked a file elsewhere. Another mount took the tree over and won the name. The first was fenced, but its unlink was applied.

**Cause.** Each shard's log was replayed on its own. New names waited for the other shards' logs, but removals and attribute
changes did not.

**Fix.** A log is neither sent nor replayed while another shard has an unconfirmed operation that excludes others. A mutex keeps
two shards from having such operations at once, since they would wait for each other. Refusing to log the removal would also be
right, but would make the call wait.

**Cost.** Such a removal becomes durable one commit later.

**Test.** `loser_of_a_name_saves_no_removal_in_another_shard`.

**The finder's script** no longer reaches its trigger with the default settings, because the removal outside the owned tree now
[waits for its commit](silent-mount-hid-completed-changes.md). That is no pass. It passes on a cluster with `unowned_write_back = true`.
