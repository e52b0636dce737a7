# `copy_file_range` fails in a job with `--local-writes`

**Found by** an independent test of workspaces, run by a model. The call gets `EXDEV` if its source is an unchanged file of the snapshot.
It works in a clone. 0.3.0 has the bug too.

**Cause.** Overlayfs passes the call to the files of its two layers, which are on different file systems. The mount gets no request.

**Open.** Only a copy of the whole snapshot for each job would avoid it. `cp` falls back to `read` and `write`.

**Test.** `known_issue_overlay_copies_a_range_of_a_snapshot_file_needs_root`.
