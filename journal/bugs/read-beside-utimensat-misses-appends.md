# A read beside `utimensat` misses another mount's closed appends

**Found by** an independent test of the mount, run by a model, at a load average of 25 to 70.

**Symptom.** One mount appends and closes. On another, three processes open and read the file while a fourth sets its times.
Of 18,938 reads, 24 were short and 4 had zeros, which breaks close-to-open consistency. Without `utimensat`, 0 of 7,584 were wrong.
Release 0.3.0 had 2 short reads in 4,890.

**Cause.** Probably the outdated size in the reply to a SETATTR: the tested binary predates that fix, and with it the same script had no wrong
read in 8,068. That fix waits only 1 s for a caller without CPU time, which remains open.

**Test.** `read_beside_utimensat_returns_each_closed_append`.
It has not shown the bug yet (0 of 21 runs). It is shorter than the finder's load, and sets an explicit time through a descriptor
instead of the current time by path.

**Later.** Since [the write-back rule](../write-back-rule.md), that is an ordinary test.
