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
fn seeds_0_to_19_keep_the_promises() {
    run_seeds(0..20);
}

#[test]
fn seeds_20_to_39_keep_the_promises() {
    run_seeds(20..40);
}

#[test]
fn seed_replays_exactly() {
    let compute_trace_hash = |seed| run_seed(seed, &Overrides::default()).unwrap().trace_hash;
    let hashes = [40, 41, 42, 43].map(compute_trace_hash);
    assert_eq!([40, 41, 42, 43].map(compute_trace_hash), hashes);
    assert_ne!(hashes[0], hashes[1]);
}
