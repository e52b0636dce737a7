# One rename made `--max-bytes` empty a tree

**Found by** an independent test by a model. A directory of 20 MiB moved inside a tree of 41 MiB during a pass, which removed 40 MiB instead of 1.

**Cause.** The first walk met the directory under both parents, and nothing compared the plan with the usage.

**Fix.** A walk enters each directory once. The plan, and each round again, evict at most the excess of the tree's usage, oldest files first.

**Test.** `directory_that_moves_during_an_eviction_counts_once`, `eviction_ends_once_others_have_lowered_the_usage`.
