# The simulator's audit omitted the stripes of images

**Found by** a search of 5,000 seeds of release 0.5.0. In seeds 1857 and 3225, the final read of a snapshot or a clone got `EIO`.

**Cause.** The simulator was wrong. It ends a fault with flipped bits once its audit finds no corrupt fragment, and the audit read only linked files.
The final check then stopped two storage nodes, which made three faults in one stripe.

**Trace.** On that release, an audit of the images' stripes just before the final check leaves the schedule unchanged up to there:

| Seed | Finding | Repaired after | Then |
|---|---|---|---|
| 1857 | Fragment 1 of the failing stripe is corrupt | 5.8 s | The seed passes |
| 3225 | Fragment 3 of the failing stripe is corrupt | 4.2 s | The seed passes |

**Fix.** Each audit also reads the stripes that images hold. Both seeds pass with that too.

**Test.** Each seed with snapshots or clones, which now also checks the redundancy of those stripes during its faults.
