# A test of directory locks asserted the machine's speed

**Found by** a run of CI on a virtual machine with 49% steal time. One step of
`concurrent_changes_of_a_stable_split_directory_do_not_wait_for_entry_timeouts` took 6.2 s, against a limit of 5 s.

**Cause.** The test compared the total time of 64 serialized `mkdir` calls with a quarter of an entry timeout. In that run they took
97 ms each, and the two calls of the `mkdir` step 92 ms each. A wait for an entry timeout takes about 20 s or more.

**Wrong guesses.**

- The [exact `stat` of split directories](hot-directory-showed-synthetic-times.md). On one loaded machine the step took 0.71 to 0.94 s
  with 0.3.0, and 0.74 to 0.92 s with that change (release builds, four runs each).
- A revocation's wait of up to 100 ms for late replies. Three instrumented runs had 27 such waits, all below 10 ms.

**Fix.** A step that exceeds the limit runs again in a directory without cached names, and the limit applies to the difference. Each
of the two runs must also end within an entry timeout. The product did not change.

**Check.** The test still fails if a GETATTR that holds the directory lock waits for the entry timeouts.
