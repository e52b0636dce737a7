# A wrong MTU at the controller's leader fails calls

**Found by** an independent test by a model. **Open**, and 0.5.0 has it too.

**Symptom.** One of three metadata nodes leads the controller, and loses packets above 1,400 bytes in both directions. It keeps its shards for 23 to 41 s, and marks its peers as down.
Long requests failed with `EIO` in 3 of 11 runs.

**Cause, by reading.** A long request never reaches the node, so it has no long append whose stall would make it step down.

**Fix to try.** Send a padded ping on the connection for appends, periodically and before a campaign. There is no test yet.
