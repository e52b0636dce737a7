# A `chmod` failed with the unsaved data of its file

**Found by** an independent review by a model. It was a cost of [committing both in one entry](../conditional-changes.md): in a storage outage, a `chmod 600` failed and left the file readable.

**Fix, in part.** After the data has failed, the change is sent alone. `close` still reports the loss. The call fails as before in four cases:

| Case | Why |
|---|---|
| The mode has a setuid or setgid bit | It would privilege incomplete contents |
| The file has saved bytes, and the change grants any access or names an owner | It would disclose the bytes that the lost writes should have replaced |
| The shard does not answer | A second request would exceed `request_timeout` |
| The commit times out, as it can if several files are unsaved | Not intended; see below |

**What remains.** `known_issue_chmod_outlasts_the_failure_…` requires the behavior of 0.4.0, where the call returned without a message even on an isolated mount. That
[replaced later changes](failed-commit-reapplied-old-chmod.md), and `chmod_of_an_isolated_mount_fails_and_replaces_no_later_one` requires the opposite for the same calls. No code can pass both.

**Open: several files,** found by an independent test by a model. With all storage nodes paused, 4 of 6 concurrent `fchmod(0600)` calls failed with `EIO` and left mode 644. With one file per mount, 9 of 9 succeeded.
`commit_with_permissions` accepts `Error::Posix` and `Error::Unavailable`, but these commits end with `Error::Timeout`. No fix was tried. Before accepting that error too, check that a commit
with an unknown outcome cannot apply its permissions after the separate change. `known_issue_chmod_of_each_of_several_files_succeeds_without_its_data` shows it.

**Test.** `chmod_succeeds_without_its_data_unless_it_would_disclose_the_previous_bytes`.
