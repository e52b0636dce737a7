# `watch` took quadratic time in the number of directories

Found by an independent test by a model. The start took 42 s for 10,000 directories, and over 150 s for 40,000.

**Cause.** Each subscription started a new poll with all keys of its shard. The leader inserted and removed them under the lock that each applied entry needs.

**Fix.** A poll delays the next one by 10 µs per key, so one client sends a shard about 100,000 keys per second at most. A subscription has a cursor, so the delay loses no change.
Polls with only the added keys would need one open poll per batch, or state in the leader that outlasts a poll.

**Cost.** With 65,536 watches in one shard, an event comes up to 0.65 s later.

**Test.** `watcher_of_many_directories_sends_no_poll_for_each_and_misses_no_change`. It counted 3,001 polls without the fix.
