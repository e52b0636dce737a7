# A published file lost its group and its setid bits

**Found by** an independent test by a model.

**Symptom.** An ordinary user's file of a supplementary group got the primary group and lost its setuid and setgid bits. So did the files of a directory from `--local-writes`.

**Cause.** Only root called `fchown` on the copy, and an import gave all files the default group.

**Fix.** Both keep a supplementary group. A file of the primary group without such bits still takes the group of a setgid directory, on which shared results rely.

**Test.** `outputs_keep_their_supplementary_group_and_setid_bits_needs_root`.
