# A fragmented pack was compacted again and again without success

**Found by** an independent test of storage, run by a model. After 180,000 holes in the files of one pack, changes in
its shard stalled for over half of the time, and no later pack was compacted.

**Cause.** The limit of extents per log entry applied only between packs. This one exceeded the 12 MiB of an entry, and
stayed first in its queue.

**Fix.** The extents of such a pack move in several entries, and the pack is queued once more, in case one met a
conflict. The entries that clear volatile files and merge partition summaries could exceed the limit too, with 4,096
inodes of maximal size, and now have 512.

**Test.** `ranges_of_a_fragmented_pack_are_split_into_bounded_entries`. A simulation with 245,000 extents showed the
stall, but took over two minutes.
