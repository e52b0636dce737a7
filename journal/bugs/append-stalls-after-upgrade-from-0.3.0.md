# An appender from 0.3.0 stalls after remote truncations

Found by an independent test of the mount, run by a model.
With an `O_RDWR | O_APPEND` descriptor that was opened before the mount's upgrade from 0.3.0, appends and reads waited 20 to 40 s and reads
failed with `EIO`, in 2 of 2 runs. A descriptor opened after the upgrade works. It is a regression against 0.3.0.

**Cause.** The handed-over handle has `is_direct = false`, so [the fix of that stall](append-stalled-beside-idle-descriptor.md) does not apply.

**Fix.** The first direct append through a handle marks it as direct. If that append itself waits for a READ, the size is
[lowered after 1.5 s](page-fault-fails-beside-extending-write.md). The longest call of the script then took 0.24 s.

**Test.** None is left. It was deleted with the code for programs before 0.4.0.
