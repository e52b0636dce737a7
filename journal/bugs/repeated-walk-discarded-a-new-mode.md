# One thread's `ESTALE` made another use the previous mode

**Found by** the simulator, in 1 of 400 seeds with starved threads whose system calls are hidden.

**Symptom.** `access` checked a directory's previous mode after another mount had moved the directory and completed a `chmod`.

**Cause.** Without `CAP_DAC_READ_SEARCH`, no helper can open an unhashed directory, so a first GETATTR gets `ESTALE`, and that of a repeated call the attributes.
With each `ESTALE` the mount also invalidated the attributes. The kernel then discarded the reply to another thread's repeated call, and checked its old mode.

**Fix.** The mount sends no such invalidation. The revocation has already invalidated the attributes, and an error stores none.

**Test.** `repetition_of_a_path_walk_does_not_discard_the_new_mode_in_another_reply`.
