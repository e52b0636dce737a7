# A repair left the shards without a term token

**Found by** an independent test by a model. After `admin repair`, an owner that returned from a `tree take-over` was fenced by a split, and lost 8 unsaved unlinks. Mounts also had no checkpoints for a later rollback.

**Cause.** The repair discards the tokens, and starts new leaders before it has finished. The shard refused their tokens, and they did not try again, so it had none until its next election.

**Fix.** A leader repeats that command until it succeeds.

**Test.** `each_shard_has_a_term_token_after_a_repair`.
