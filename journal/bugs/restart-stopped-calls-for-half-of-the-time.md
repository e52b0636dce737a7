# `restart-mount` stopped all calls for half of the time while one waited

**Found by** a model, by reading. While one `mkdir` waited for a silent owner, reads of another file stalled for 16.9 of 30.4 s.

**Cause.** Each drain closes the gates for 0.8 s, and the next one followed 0.8 s later.

**Fix.** The time between two drains doubles up to 8 s. The stalls took 7.4 of 30.4 s, and the restart ended 4.4 s after the call instead of 0.5 s. Each is one run.

**Test.** None, since tests assert no speed.
