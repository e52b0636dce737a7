# A node counted as redundancy before it had compared its inventory

**Found by** an independent test by a model. A disk lost its last 0.3 s, and its node started 70 s before its peers. The health was `ok` for up to a minute without
those fragments. With one peer dead, the comparison never ran.

**Cause.** The controller knew nothing of the comparison. Its retries backed off to 60 s, and required every holder to be up.

**Fix.** Heartbeats say whether it has ended. The node probes the silent holders and repeats it when one returns or is replaced. The periodic
listing is a task of its own, so a dead holder no longer stops it.

**Test.** `node_that_starts_before_its_peers_is_compared_before_the_health_is_ok`, `node_that_starts_before_its_peers_is_compared_although_one_stays_down`.
