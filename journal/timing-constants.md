# Timing constants

## Problem

The client, the adapter and the metadata nodes had about 150 fixed durations, and nothing showed which of them a result
depends on. Those that belong together were in different crates. Two did not follow `lease_term`: a suspend under 100 ms
was ignored even if the term's margin was shorter, and that margin could be less than the kernel's timer tick.

## Options

| Option | Result |
|---|---|
| Make each duration a setting | Not built. Users would see them, and each function would need the settings |
| Ask the runtime for each value | Not built. The caches and the latency estimates have no runtime |
| A constant of the type `Tunable`, scaled by a thread-local function of its source location | Chosen. It stays beside its use |

`timing.rs` derives the durations on which results depend. Durations in the replicated state machine, in recovery and in
code that the simulator does not run are still plain constants, and so are counts and sizes.

## Results

Of 200 seeds, 100 scaled about 130 constants. Three of those failed, with an error in snapshot usage that two unscaled seeds
showed too. The only dependence that scaling has found was in a new timeout
([kernel-model.md](kernel-model.md)).
