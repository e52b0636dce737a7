# `--publish` into an earlier target lost the previous and the new directory

Found by an independent test of the operator's tools, run by a model. `--publish bin=result --publish logs=result/logs` exited with 125,
and neither version of `logs` remained.

**Cause.** The copy of `logs` was staged beside its target, so the replacement of `result` removed it.

**Fix.** A directory is staged beside the outermost earlier target that contains its own. The check that precedes all replacements looks
for its parent and its predecessor in that earlier output. It costs one more path resolution per target.

**Test.** `directory_is_published_inside_an_earlier_target`.
