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
A first fix let a live session defer only up to 16,384 entries, and the next such test fenced a silent owner with 17,000. That limit is gone. Ending the deferral at its renewal was rejected, because a split could then still precede the replay.

The record now ends with whatever proves an empty log: a late acknowledgement of the recall, the release of the lease, which the client repeats after a timeout, or the close of an expired session.
A client sends none of them before its operations in that directory are confirmed. An empty replay was rejected, because it ends the epoch of a live session, and a delayed one would end the records of later leases.

**Tests.** `log_is_replayed_after_other_mounts_have_filled_its_directory_…`, `log_is_replayed_after_a_takeover_…`, `log_of_a_live_session_is_replayed_…`, `takeover_from_an_owner_that_answers_…` and the two `directory_splits_once_its_former_owner_has_returned…`.
