# An eviction freed locks while the client's changes could still take effect

**Found by** an independent test of [the fix for late changes](changes-outlasted-their-lock.md), run by a model.

**Symptom.** A rename between shards replaced a file after `admin evict-client` had passed its mount's lock on.

**Cause.** Each shard fenced the client and freed its locks in one log entry, without regard to the other shards. So by reading, a shard
that had missed the eviction also accepted the former holder's new changes until its lease term ended.

**Fix.** Two phases. `PrepareEviction` fences the client and waits for the workflows of fenced and ended sessions. The command frees the locks
only after all shards have confirmed that. Otherwise they end after `session_timeout`, like those of a dead client.

**Rejected.** Keeping the locks for `max_mutation_delay` would delay each eviction by 7.5 s, and would not cover a shard that has missed it.

**Cost.** While a shard is down, an eviction does not free locks sooner than `session_timeout`. It needs protocol version 4, and the new
release of the command; before that the bug remains.

**Tests.** `rename_takes_no_effect_after_an_eviction_has_freed_its_lock`, `eviction_frees_a_lock_only_after_the_running_rename`,
`eviction_frees_no_lock_until_all_shards_have_confirmed_it`.
