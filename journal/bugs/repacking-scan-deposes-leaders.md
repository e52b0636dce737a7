# A repacking scan deposed its node's leaders

**Found by** an independent test by a model.

**Symptom.** Adjacent files were in many packs with many extents. Each scan made the node lose its leaderships, 26 times in 70 s, and nothing moved.

**Cause.** A page of the scan had at most 1,024 records, but also listed the members of all its packs, up to 4,096 each, under one lock of the shard. The applier waited for that lock, and
all later readers behind it. Which of those threads held up the heartbeats was not traced.

**Fix.** Each pack is listed in a read of its own, whose extents count against `repack_rate`. A page still passes any number of tombstones under the lock.

With a debug build at a load average of 70, the data then moved. Two elections remained, and the longest change took 0.69 s.

**Test.** `page_of_a_cold_scan_does_not_list_the_members_of_its_packs`.
