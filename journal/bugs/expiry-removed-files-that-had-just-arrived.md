# `--expire-unused` removed files that had just arrived

**Found by** an independent test by a model. A job published a file of an old snapshot, and the next pass removed it. `cp -a`, `mv` and `ln` had the same effect.

**Cause.** The time of use was the later of the atime and the mtime, which all of these keep.

**Fix.** The ctime counts as a use, and so does the last move of each directory above the file. See [the design decision](../expiry.md#evidence-of-use).

**Test.** `arrival_in_the_tree_counts_as_a_use_and_the_expiry_of_another_link_does_not`.
