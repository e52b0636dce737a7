# The removal of a tree that 1,500 clients had read stalled its shard

**Found by** an independent test by a model. The leader repeated a refused command of 15 MB, and each attempt stalled other calls for 3 to 8 s.

**Cause.** An entry deleted 128 names, whatever their leases. Each directory revokes two leases of each client.

**Fix.** The deletion stops once its entry is full. Other commands that revoke many leases are [logged in parts](../split-write-sets.md).

**Test.** `tree_with_leases_of_many_clients_is_deleted_in_several_entries`.
