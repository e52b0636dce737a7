# A sparse output of a clone is published more slowly

Found by an independent test of the workspace and tree commands, run by a model, on a shared machine. Since `--publish` keeps holes, a file with
100,000 data ranges takes 12.7 s instead of 1.7 s, and one with 5,000 takes 1.4 s instead of 0.5 s.

**Cause,** by reading. `copy_sparse_file` seeks and copies once per range.

**Open.** No fix was tried. It has no test, because tests do not assert speed.
