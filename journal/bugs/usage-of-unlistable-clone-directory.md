# `tree usage` included a directory that the caller cannot list

**Found by** an independent test of clones and snapshots, run by a model. It happened in a clone, after a change of a
sibling with the same permissions. The leader also logged negative usage.

**Cause.** The summary of a lazy directory counts restricted directories with equal rules once, but each materialized
one was subtracted.

**Fix.** The summary keeps its restrictions until the directory is wholly materialized. A directory that is wrong
already is corrected at its next materialization.

**Test.** `usage_of_a_clone_omits_a_lazy_unlistable_directory_after_a_change_of_its_sibling`.
