# Simultaneous page faults on many grown files stall and lose stores

Found by an independent test of the mount, run by a model.
300 processes stored to another mount's appends at once, each in its own file. Two runs lost 148 and 24 of 1,200 stores after `msync`
returned 0, and over 200 faults in each took 2 to 5 s. Serialized faults lost none. The stall is a regression of
[raising the size during a READ](store-to-remote-append-was-lost.md): before it, 111 stores were lost and no fault exceeded 0.18 s.

**Likely cause.** Each notification blocks one of 64 pool threads until its READ ends. After `GROWTH_TIMEOUT`, a READ returns its bytes
without the size.

**Open.** No fix was tried.

**Test.** `known_issue_sometimes_concurrent_stores_to_remote_appends_of_many_files_are_saved`. It checks only the loss, which showed
in 6 of 20 runs. It ignores failed calls: at a load average near 400, a first version got `ESTALE` from one `open`, for an unknown reason.
