# A lock wait fails during repeated failovers (open)

**Found by** an independent test of the core, run by a model.

**Symptom.** With one metadata node restarting every 3 s, 2 of 24 blocked `flock` calls got `EIO`. None did at 5 s, and all did in 0.3.0.

**Cause** (by reading). One deadline spans the failovers, and `wait_for_reservation` starts a new one only after a timeout with a valid term.

**Fix and test.** None; no time remained.
