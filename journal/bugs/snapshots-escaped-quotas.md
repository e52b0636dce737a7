# Snapshots escaped quotas, and filled those of other users

**Found by** an independent test by a model. A user kept 54 MiB under a quota of 10 MiB in snapshots of snapshots, or of the quota's parent. Any reader of a tree could
use up its quota for good. A quota also ended 65,536 levels below its directory.

**Cause.** A snapshot is charged to its source and the source's ancestors, and needed only read access. The walk to the quotas stopped at a depth that was meant for cycles.

**Fix.** A snapshot is refused if its charge would go to a tree that the caller cannot write, or would miss the quota of its data. The walk detects cycles instead.

**Test.** `snapshot_neither_escapes_a_quota_nor_fills_that_of_another_user_needs_root`. The depth has only the finder's script, which takes minutes.
