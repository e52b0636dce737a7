# A create on almost full metadata disks got `EIO`

**Found by** repeated runs of the tests of full disks, once in over 200 runs, at a load average above 100.

**Symptom.** While eight threads filled the disks, one create failed after 20 s with an unknown outcome.

**Cause** (from the mount's log, and by reading). Small amounts of space returned every few seconds. A mutation that is admitted after
a long wait gets `Busy`, and its repetition found the budget used and started a new wait. No single wait reached the 10 s after which
the leader refuses it, and only that refusal renews the client's deadline.

**Fix.** All attempts of a mutation on one node share those 10 s.

**Cost.** A call that gets no space until the end of its wait for reclamation fails with `ENOSPC`, even if other calls got some.

**Test.** `attempts_of_one_mutation_share_their_wait_for_space`.
