# `--max-bytes` evicted a file that a dead mount had just read

**Found by** an independent test by a model. A mount read a file and died before it had reported that. The next pass evicted the file as the least recently used one.

**Cause.** Only `--expire-unused` counted the expiry of a session as a possible use.

**Fix, in part.** For 10 minutes after such a loss, a pass evicts only the files that it would evict even if they had been read then, and `status` says so.
The mark of each other file records the loss once, so further deaths do not prolong its stay. A repeated job reads its files again in that time.

**What remains.** No later event reveals the lost read. After the delay, a file that nobody has read again ranks by its earlier use. These were judged from the code, and not built:

| Option | Why not |
|---|---|
| Wait until the order is certain | That needs newer files that fill the whole limit. After one death a tree would grow to twice its limit, and below a quota it would never shrink |
| Mark the next candidates one pass ahead | It protects only those files. All others have the same doubt when their turn comes |
| Commit each first read before it returns | The only exact option. It adds a commit to each first read of a build |

**Cost.** After the expiry of any session, a tree exceeds its limit by its growth in 10 minutes.

**Tests.** `size_limit_keeps_a_file_that_was_read_just_before_…`, `repeated_deaths_of_mounts_only_delay_the_size_limit_…`, and for the open part `known_issue_size_limit_ranks_a_file_by_a_lost_read_after_the_delay`.
