# `repair` was quadratic in the depth of the tree

**Found by** an independent test by a model. A chain of 8,000 directories took 95 s and 341 MB of scratch space, for a backup of 2 MB. 0.4.0 did not have the bug.

**Cause.** Each pass moved all usage sums up by one level, and appended them to the totals.

**Fix.** Pointer doubling: a pass adds each directory's sum to its ancestor at distance 2^r, and replaces the previous sums. That takes log2(depth) passes
over the directories, and two rows for each. Sorting by depth would take one pass per level, each with its own files and threads.

**Left.** `fsck` keeps the whole path of each directory, which took 3 s at depth 4,000.

**Test.** `work_does_not_grow_with_the_square_of_the_depth`.
