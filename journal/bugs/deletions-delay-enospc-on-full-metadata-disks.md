# Any deletion delays each `ENOSPC` on full metadata disks by 60 s (open)

**Found by** an independent test by a model. Another mount removed one empty file per second. Each create failed only after 60 s, and an `unlink` in its directory waited as long.
Release 0.5.0 has it too. No data was lost.

**Cause** (by reading). Each deletion, however small, extends the time for which a node expects space to return. The mount repeats the create until its deadline, and holds the directory's lock meanwhile.

**State.** Not attempted. A node could extend that time only while its space grows, or while its garbage could cover the deficit.

**Test.** None.
