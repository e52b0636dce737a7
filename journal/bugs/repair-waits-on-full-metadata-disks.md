# `repair` does not finish on full metadata disks (open)

**Found by** an independent test of the operator's tools, run by a model: 3 of 4 runs on full disks of 64 MiB, and none of 3 with 9% free.

**Cause** (from logs and reading). Each follower joins the new timeline from a snapshot beside its old state, and its compaction gets `ENOSPC`. The repair
[waits for these replicas](shards-resumed-before-replicas-and-usage.md), and no deletion is possible meanwhile.

**No fix was built.** A timeout would let shards serve with one replica, which has lost saved data before. Deleting the old state first would leave one copy
during the transfer. By reading, the repair ends once the nodes that its warning names are stopped.

**Test.** None yet. A draft filled three disks of 64 MiB with files of 1,000 bytes until `ENOSPC`, and its restore and repair finished in 7 of 7 runs.
