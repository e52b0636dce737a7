# A hole in a fragmented file got `EIO`

**Found by** an independent test by a model: after 512 long holes, one over 600,000 extents failed at each attempt, and stalled the shard.

**Cause.** A long hole hides its extents by giving its range a new generation, and an inode had at most 1,024 ranges. Beyond that the hole deleted all its extents in one entry.

**Fix.** A hole or overwrite of more than 32,768 extents always gets a range. The record then grows by about 20 bytes per 32,768 extents that were written.

**Test.** `long_hole_is_deferred_after_many_earlier_holes`.
