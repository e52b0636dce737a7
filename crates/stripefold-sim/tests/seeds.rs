//! A quick fixed set of seeds. `scripts/simulate` runs a long search.

use std::ops::Range;

use stripefold_sim::{Overrides, run_seed};

fn run_seeds(seeds: Range<u64>) {
    for seed in seeds {
        let result = run_seed(seed, &Overrides::default());
        let report = result.unwrap_or_else(|failure| panic!("seed {seed} failed {failure}"));
        assert!(report.step_count > report.failed_step_count, "seed {seed}: {report:?}");
    }
}

#[test]
fn seeds_0_to_14_keep_the_promises() {
    run_seeds(0..15);
}

#[test]
fn seeds_15_to_29_keep_the_promises() {
    run_seeds(15..30);
}

#[test]
fn seed_replays_exactly() {
    let compute_trace_hash = |seed| run_seed(seed, &Overrides::default()).unwrap().trace_hash;
    let hashes = [30, 31, 32].map(compute_trace_hash);
    assert_eq!([30, 31, 32].map(compute_trace_hash), hashes);
    assert_ne!(hashes[0], hashes[1]);
}
