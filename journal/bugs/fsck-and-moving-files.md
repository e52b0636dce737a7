# `fsck` was wrong about files that move

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** It exited with 0 although a file was lost, if that file was renamed during the walk. Rarely, it reported a
false namespace error while directories moved.

**Cause.** Only the walk checked data. The contents of a missed directory had no names, and kept their versions in all
three passes.

**Fix.** The inodes that the walk has missed get their data checked, and the directories among them are listed by id.
That gives the members of an unreachable cycle names, so cycles are now searched among those directories.

**Cost.** Only the top of an unreachable tree is reported.

**Test.** `fsck_names_a_lost_file_that_moves_and_is_clean_once_the_clone_lacks_it` with real processes, and
`only_the_top_of_a_missed_tree_and_the_members_of_a_cycle_are_reported`.

That test failed in 1 of 50 runs, without a record of its output, and in none of 100 further runs on a busy machine. It assumed a stripe on all
six nodes, but a write leaves out a node that is late, and the file then survives the loss of the first three. It now repeats the write until the stripe has six fragments.
