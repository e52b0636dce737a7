# The cluster removed workspaces that were in use or kept

An independent test of the client, run by a model, found two cases.

- A workspace was renamed, its job ended, and it got its name back. The shard still had its record, and removed it at the expiry.
  A mount that finds no such name now sends `ForgetTemporaryTree`, which needs protocol version 4.
- Lowering `session_timeout` more than tenfold removed running workspaces, because the mount read its renewal interval once. It now
  reads it before each check.

Tests: `tree_that_was_renamed_during_its_removal_can_get_its_name_back`, `lowering_session_timeout_keeps_a_tree_that_is_in_use`.
