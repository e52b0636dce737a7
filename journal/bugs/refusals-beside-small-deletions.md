# On full metadata disks, a create waits a minute for `ENOSPC` (open)

**Found by** an independent test by a model. Release 0.5.0 has the wait too.

**Symptom.** While another mount removed one empty file per second, a create got `ENOSPC` after 60 s. It held its directory's kernel lock, so an `unlink` there
took as long. Without the deletions both returned at once. With `request_timeout = "8s"` the create got `EIO` after 10 s instead, and with 15 s it got `ENOSPC` after 50 s.

**Cause.** Any deletion or garbage moves `reclamation_end`, so a leader refuses only after `MAX_RECLAMATION_WAIT`, 10 s. The client takes that duration as a sign that space can
return, and repeats the change until its reclamation deadline. A client with a shorter timeout never gets the refusal.

**No fix.** These rules were rejected by reading, and none was built:

| Rule | Why not |
|---|---|
| Wait only while the measured space grows | Nothing grows while a dead mount delays a purge, or before a store compacts. Calls would get a false `ENOSPC` |
| Wait only if the garbage can cover the deficit | A shard counts its garbage in items, not bytes. A report has no deficit, and a running `rm -r` has not shown its size |
| Refuse at once for some seconds after a full wait has failed | The first call still waits, and a create right after a large deletion gets a false `ENOSPC` |
| Shorten the leader's wait with `request_timeout` | That setting differs between processes. A client with a larger one, or of 0.5.0, would take the early refusal as final |
| Give each change at least 10 s | A short `request_timeout` would no longer limit a call in an outage |

**Next attempt.** For the `EIO`, let the request carry the longest wait, and the refusal say whether space can return, under a new protocol version.
For the stall, the reports need the deficit and an upper bound of the deleted bytes.

**Tests.** `known_issue_create_is_refused_in_time_beside_small_deletions` and `known_issue_create_gets_enospc_with_a_short_request_timeout`, each with a control in `full_metadata.rs`.
