# A corrected clock jump froze file times and snapshot schedules

**Found by** an independent test by a model. The clocks of all metadata nodes were a year ahead for 8 s. Afterwards each change advanced a
shard's time by 1 ns, so Python ran stale bytecode and `make` skipped files. Schedules made no snapshot, and reported nothing.

**Cause.** Neither a shard's time nor a mount's latest time ever went back, and a schedule waited for a later period than its last one.

**Fix.** A time that is over 11 minutes ahead of the cluster's binds nothing. Shards and mounts return to the median, a directory's times
return at its next change, and a schedule is due. A file's ctime still only rises, because mounts order its states by it. So do the times
that order backups.

Limiting forward steps instead was rejected: a shard cannot tell a wrong jump from the correction of clocks that were behind.

**Left.** A smaller jump has [its own fix](small-clock-jump-stopped-times.md). A split directory keeps a future mtime until
each partition that changed during the jump has changed again. A maintenance that began during a jump ends late.

**Tests.** `modification_times_follow_the_corrected_clocks`, `schedule_continues_after_a_corrected_clock_jump`.
