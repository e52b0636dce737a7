# A restricted mount is fenced if it loses its access before it has saved its changes

**Found by** a model, when restricted mounts got write-back. It is open.

**Symptom.** Another mount moves an ancestor of an owned tree out of the subtree. The nodes refuse the owner's log, so its unsaved changes are lost and all of its calls fail.
A reachable owner has such changes for at most about 100 ms.

**Cause.** The move recalls no write lease below the directory, because those can be in any shard. It revokes the owner's read lease only after it has taken effect.

These fixes were traced through the code, and none was built:

| Option | Why it fails |
|---|---|
| Send the log before the acknowledgement of that revocation | The shard has applied the move by then. Only a node that still caches the previous parent would accept the log |
| Accept any log whose write leases are valid | It keeps the changes, and nobody can have seen those directories without recalling the leases. But a modified client could go on changing them after the move has returned, which the manual excludes |
| Recall the leases of the path before each move or `chmod` of a directory | It is right, but needs a new kind of lease, and one silent tenant would block the moves of all its ancestors |
| Fail only the calls in that tree | The job could publish elsewhere after a lost change, which is [why the fence exists](../replay-and-fence.md) |
| No write-back on restricted mounts | It is right, and adds a round trip to each of their changes. `exclusive_leases = false` selects it |

**Tests.** `known_issue_move_out_of_a_subtree_fails_or_follows_…`. `shard_refuses_the_log_of_a_restricted_mount_…` requires the refusal and the fence.
