# A job exited with 0 and published zeros or short files

Independent tests of the workspace commands, run by a model, showed it with stores to a mapping after `close`, with a child that was
killed during its last flush, with a linker at a quota, and with a storage outage beyond `request_timeout`.

A capture reads only committed state, and nothing waited for the commits that a RELEASE starts. A failed commit was reported only to
open descriptors, and the kernel discards the error of a `close` at a process's exit.

`Client::commit_tree` now writes back the mappings and commits the files below a directory. Each snapshot and clone of a live tree
calls it, and so does `workspace run` after the job. A *write watch* on the workspace records each lost write below it, and survives
`restart-mount`. The file is located when the loss occurs, because the job can remove it after using its short content.

Rejected: one failure count per mount, with which one job at its quota would fail all others, and a walk of the workspace afterwards,
which misses removed files.

Cost: two commands per job, and at most one request for each file of the mount that is dirty or open with `O_RDWR` at that time.
A mount of 0.3.0 lacks the commands, and keeps the bug until it is restarted.

Tests: `job_publishes_all_its_mapped_stores_or_fails_needs_root`, `snapshots_and_clones_include_the_uncommitted_data_of_their_mount`,
`lost_write_fails_only_the_commit_of_its_own_tree`.
