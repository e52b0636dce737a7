# One unavailable shard blocked directories in the others

**Found by** an independent test by a model. A test of the fix found the split.

**Symptom.** Each `mkdir` whose name selected a shard without a majority failed after 20 s. Its name stayed locked, so its parent could not be listed until the shard returned.
A directory that reached its size for a split during the outage refused all changes and listings.

**Cause.** Neither placement nor splits knew of the outage, and a step is retried without end, because only its shard knows whether it has taken effect.

**Fix.** New trees avoid a shard whose majority is marked as down, and splits are suspended. That leaves the first seconds, and a shard that only its coordinator cannot reach.
So after a quarter of `request_timeout`, a `mkdir` creates its directory in the coordinator's shard. A successor keeps the transaction's number, repeats the id of the step with a
cancellation, and removes the directory if the recorded result names one. Until then its node counts the shard as unavailable.
Failing with a conflict was rejected: if all shards are slow, the retries would never end.

**Cost.** A directory that grows beyond 32,768 entries during an outage stays in one shard.

**Left.** A removal, rename, link, clone or split that begins before the outage is noticed still waits, and so do the listings of its directories. A rename's outcome is unknown then. The others could be abandoned like a `mkdir`.

**Tests.** `unavailable_shards::*`.
