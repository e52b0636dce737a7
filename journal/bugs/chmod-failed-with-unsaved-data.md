# A `chmod` failed with the unsaved data of its file

**Found by** an independent review by a model. It was a cost of [committing both in one entry](../conditional-changes.md): in a storage outage, a `chmod 600` failed and left the file readable.

**Fix, in part.** After the data has failed, the change is sent alone. `close` still reports the loss. The call fails as before in three cases:

| Case | Why |
|---|---|
| The mode has a setuid or setgid bit | It would privilege incomplete contents |
| The file has saved bytes, and the change grants any access or names an owner | It would disclose the bytes that the lost writes should have replaced |
| The shard does not answer | A second request would exceed `request_timeout` |

**What remains.** `known_issue_chmod_outlasts_the_failure_…` requires the behavior of 0.4.0, where the call returned without a message even on an isolated mount. That
[replaced later changes](failed-commit-reapplied-old-chmod.md), and `chmod_of_an_isolated_mount_fails_and_replaces_no_later_one` requires the opposite for the same calls. No code can pass both.

**Test.** `chmod_succeeds_without_its_data_unless_it_would_disclose_the_previous_bytes`.
