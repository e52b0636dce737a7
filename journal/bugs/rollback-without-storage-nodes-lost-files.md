# `accept-rollback` before the start of the storage nodes lost old files

Found by an independent test of the operator's tools, run by a model. The only surviving metadata node had missed the addition of storage
nodes. After `accept-rollback --ignore-unreachable`, 95 to 120 of 120 files were lost although all storage disks were intact.

**Cause.** The flag, which a lost metadata majority requires, also allowed the command to continue without the storage nodes' newer map. Its warning
was not printed.

**Fix.** That needs `--accept-data-loss` too, and the warning is printed. A refusal without exception would block the recovery of the
namespace and of inline files after a loss of all storage nodes.

**Test.** `rollback_without_any_storage_node_needs_an_accepted_data_loss`.
