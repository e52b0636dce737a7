# A pause of a mount failed lock requests, changes and reads of clones

**Found by** an independent test of the core, run by a model, with pauses of 23 to 39 s and all nodes up.

**Cause.** The [earlier fix](pause-of-mount-fails-writes.md) had left out several deadlines, which still counted the pause.

| `EIO` from | Deadline | Test |
|---|---|---|
| Lock requests, also blocking ones | The long poll, and that of a non-blocking request | `pause_of_a_waiter_does_not_fail_its_request` |
| Any change of a mount with an owned tree. Accepted writes were discarded | The wait for the operation log, and the mutation that follows it | `pause_fails_no_change_that_waits_for_the_log_of_an_owned_tree` |
| Lookups in clones and imports | The wait for the tree lease | `pause_fails_no_lookup_in_a_clone` |

**Fix.** `retry_after_pauses` wraps these. It also wraps others that were found by reading, and have no test: opening a session, the delay after a
conflict, quota credits, immediate pins, the lease of a mapped file and `statfs`.

**Cost.** A timer for each such wait. Not measured.

The simulator then showed that a pause also failed `tree remove` of a tree with hard links, and a snapshot of a changing tree. The first now repeats its
poll, and each counts only a bounded time per poll or round. A capture therefore times out only after four rounds without a new inode.
Tests: `pause_fails_no_removal_of_a_tree_with_a_hard_link`, `pause_fails_no_snapshot_of_a_tree_that_changes_meanwhile`.

**What remains,** by reading: the deadlines of waits for space, for an image's memory and for another client's creation of `/.snapshots`, and that of a contended
write-back count a pause.

The finder's three scripts pass with the fix. In its mixed load, one `chmod` under a quota still failed with `EIO` in 18 pauses. That is not traced.
