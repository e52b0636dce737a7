//! The fuzz targets, on their corpus and on seeded mutations of it.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stripefold_sim::fuzzing::{FuzzTarget, mutate_input};

fn check_target(target: FuzzTarget, input_count: usize) {
    let first_seed = read_variable("STRIPEFOLD_FUZZ_SEED");
    let corpus = target.create_corpus();
    for seed in first_seed..first_seed + read_variable("STRIPEFOLD_FUZZ_COUNT") {
        println!("STRIPEFOLD_FUZZ_SEED={seed}");
        check_batch(target, &corpus, input_count, seed);
    }
}

fn read_variable(name: &str) -> u64 {
    std::env::var(name).map_or(1, |text| text.parse().unwrap())
}

fn check_batch(target: FuzzTarget, corpus: &[Vec<u8>], input_count: usize, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut inputs = (0..input_count)
        .map(|_| mutate_input(corpus.choose(&mut random).unwrap(), random.random()));
    let success_count = target.run_inputs(&mut inputs);
    assert!(
        (input_count / 50..input_count).contains(&success_count),
        "{success_count} of {input_count} inputs succeeded, expected both results"
    );
}

#[test]
fn mutated_frames_leave_the_cluster_usable() {
    check_target(FuzzTarget::Frames, 1000);
}

#[test]
fn mutated_responses_cause_no_panic() {
    check_target(FuzzTarget::Responses, 20_000);
}

#[test]
fn mutated_client_requests_leave_the_cluster_usable() {
    check_target(FuzzTarget::ClientRequests, 5000);
}

#[test]
fn mutated_node_requests_cause_no_panic() {
    check_target(FuzzTarget::NodeRequests, 2000);
}

#[test]
fn mutated_disk_records_cause_no_panic() {
    check_target(FuzzTarget::DiskRecords, 200);
}
