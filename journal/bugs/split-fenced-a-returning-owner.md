# A split fenced a returning owner

**Found by** an independent test by a model. Other mounts filled a silent owner's directory until it split. The owner's replay failed, and its unsaved changes were lost.

**Cause.** A replay is one log entry of one shard, and the names had moved to others.

**Fix.** The expiry of a session records the directories of its write leases, and they do not split until the replay. One request carries a whole log, so its result ends the deferral.
Replaying through transactions would need no record, but a second implementation of each logged operation.

A deferral has no timeout, since that would decide whether the owner is fenced. So the directories that a dead owner was changing stay in one shard until `admin evict-client`, their
removal, or 16,384 later expiries. An idle lease is released after 5 s, so those are few.

`tree take-over` ends the leases before the session, and so a split still fenced the former owner. It now writes the same records. An owner that acknowledges the recall has sent its
log and will never replay, so the end of a recall deletes the record if it was acknowledged.

An independent test by a model then showed that an owner which returns with an empty log keeps the record, so its directory grew beyond the size at which it can split.
A live session now defers only up to 16,384 entries. Ending the deferral at its renewal was rejected, because a split could then still precede the replay. The client should report an empty log.

**Tests.** `log_is_replayed_after_other_mounts_have_filled_its_directory_…`, `log_is_replayed_after_a_takeover_…` and `takeover_from_an_owner_that_answers_…`.
