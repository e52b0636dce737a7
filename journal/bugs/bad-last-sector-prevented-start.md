# A bad sector at the end of a log prevented every start

**Found by** an independent test of the core, run by a model. A storage node whose log ended in an unreadable block exited at each start.
0.3.0 has the bug too.

**Cause.** Recovery truncates the last segment and writes its unsynced records again. To change a part of a block, the kernel reads it.

**Fix.** Recovery first overwrites those bad blocks completely, with the zeros that the scan takes them for. The fragments in them fail
their checksums and are repaired.

**Cost.** One more read of a block at each start.

**Test.** `recovery_succeeds_if_the_log_ends_in_a_bad_block`.
