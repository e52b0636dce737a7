//! A quick fixed set of seeds. `scripts/simulate` runs a long search.

use std::ops::Range;

use stripefold_sim::{Overrides, Procedure, WorkloadKind, run_seed};

fn run_seeds(seeds: Range<u64>, procedure: Option<Procedure>) {
    run_seeds_with(seeds, &Overrides { procedure, ..Overrides::default() });
}

fn run_write_back_seeds(seeds: Range<u64>, procedure: Option<Procedure>) {
    let overrides = Overrides { procedure, own_children: true, ..Overrides::default() };
    run_seeds_with(seeds, &overrides);
}

fn run_seeds_with(seeds: Range<u64>, overrides: &Overrides) {
    for seed in seeds {
        let result = run_seed(seed, overrides);
        let report = result.unwrap_or_else(|failure| panic!("seed {seed} failed {failure}"));
        assert!(report.step_count > report.failed_step_count, "seed {seed}: {report:?}");
    }
}

#[test]
fn seeds_0_to_14_keep_the_promises() {
    run_seeds(0..15, None);
}

#[test]
fn seeds_15_to_29_keep_the_promises() {
    run_seeds(15..30, None);
}

#[test]
fn seeds_0_to_14_keep_the_promises_of_owned_trees() {
    run_write_back_seeds(0..15, None);
}

#[test]
fn seeds_15_to_29_keep_the_promises_of_owned_trees() {
    run_write_back_seeds(15..30, None);
}

#[test]
fn seeds_0_to_7_keep_the_promises_of_reserved_renames() {
    let workloads = Some(vec![WorkloadKind::Publication]);
    run_seeds_with(0..8, &Overrides { workloads, ..Overrides::default() });
}

#[test]
fn seed_replays_exactly() {
    let compute_trace_hash = |seed| run_seed(seed, &Overrides::default()).unwrap().trace_hash;
    let hashes = [30, 31, 32].map(compute_trace_hash);
    assert_eq!([30, 31, 32].map(compute_trace_hash), hashes);
    assert_ne!(hashes[0], hashes[1]);
}

#[test]
fn backups_taken_during_faults_are_restored() {
    run_seeds(0..4, Some(Procedure::Restore));
}

#[test]
fn shards_from_different_times_are_repaired() {
    run_seeds(0..4, Some(Procedure::LostMajority));
}

#[test]
fn rolling_upgrades_keep_the_promises() {
    run_seeds(0..2, Some(Procedure::Upgrade));
}

#[test]
fn backups_are_restored_with_owned_trees() {
    run_write_back_seeds(0..4, Some(Procedure::Restore));
}

#[test]
fn shards_are_repaired_with_owned_trees() {
    run_write_back_seeds(0..4, Some(Procedure::LostMajority));
}

#[test]
fn rolling_upgrades_keep_the_promises_of_owned_trees() {
    let (procedure, workloads) = (Some(Procedure::Upgrade), Some(vec![WorkloadKind::OwnedTrees]));
    run_seeds_with(0..2, &Overrides { procedure, workloads, ..Overrides::default() });
}

#[test]
fn rolling_upgrades_keep_the_promises_of_all_workloads_in_owned_trees() {
    run_write_back_seeds(0..2, Some(Procedure::Upgrade));
}

/// `scripts/check-mutants` builds each mutant, which takes too long for every change.
#[test]
fn every_mutant_applies_to_the_sources() {
    let directory = std::path::Path::new(env!("CARGO_MANIFEST_DIR"));
    let entries = directory.join("mutants").read_dir().unwrap();
    let mut stale_paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    stale_paths.retain(|path| {
        let mut command = std::process::Command::new("patch");
        command.args(["--dry-run", "--force", "--silent", "--strip=1", "--input"]).arg(path);
        !command.current_dir(directory.join("../..")).status().unwrap().success()
    });
    assert!(stale_paths.is_empty(), "these patches no longer apply: {stale_paths:#?}");
}
