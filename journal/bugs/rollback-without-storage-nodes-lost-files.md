# `accept-rollback` before the start of the storage nodes lost old files

Found by an independent test of the operator's tools, run by a model. The only surviving metadata node had missed the addition of storage
nodes. After `accept-rollback --ignore-unreachable`, 95 to 120 of 120 files were lost although all storage disks were intact.

**Cause.** The flag, which a lost metadata majority requires, also allowed the command to continue without the storage nodes' newer map. Its warning
was not printed.

**Fix.** That needs `--accept-data-loss` too, and the warning is printed. A refusal without exception would block the recovery of the
namespace and of inline files after a loss of all storage nodes.

**Test.** `rollback_without_any_storage_node_needs_an_accepted_data_loss`.

## That fix trusted a single storage node

A second independent test started only the survivor's machine, whose storage node had missed the additions too. The command succeeded without a warning, and
65 and 66 of 120 files were lost.

**Cause.** One answer sufficed, however many nodes were silent. A restore had the same gap if the backup needed no silent node.

**Fix.** Both need `--accept-data-loss` if the silent nodes are in more than two failure domains, or are a majority of both the nodes and the domains. Slot
holders that the map lists as down are now asked and counted too.

**Cost.** A cluster of three machines that has lost two for good needs the flag, which `status` does not add; the refusal names it.

**Limits.** Outdated nodes that are themselves such a quorum of their map are [still trusted](rollback-counted-empty-storage-disks.md).

**Tests.** `rollback_with_one_stale_storage_node_is_refused`, `restore_with_one_stale_storage_node_is_refused` and
`rollback_without_three_storage_nodes_needs_an_accepted_data_loss`.
