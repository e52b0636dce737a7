# A mapping gets `SIGBUS` beside an extending write and remote truncations

Found by an independent test of the mount, run by a model.
A mount extends a file through `O_RDWR` while another truncates it to 100 bytes. A load of byte 0 raised `SIGBUS`, and `pwrite` waited 60 s.
An idle `O_WRONLY` descriptor prevents it. It is a regression against 0.3.0, and a remainder of [this stall](append-stalled-beside-idle-descriptor.md).

**Likely cause.** A page fault never calls `keep_current_version`, so the blocked READ has no outdated pages, and `begin_unlocked_lowering`
requires a direct handle.

**Open.** No fix was tried.

**Test.** `known_issue_sometimes_page_fault_succeeds_beside_an_extending_write_and_remote_truncations` showed it in 4 of 20 runs.
