//! The fuzz targets, on their corpus and on seeded mutations of it.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stripefold_sim::fuzzing::FuzzTarget;

/// The encodings of values at which lengths, counters and offsets overflow.
const BOUNDARY_VALUES: [&[u8]; 4] = [
    &[0],
    &[0xff, 0xff, 0x03],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

fn mutate_input(mut input: Vec<u8>, random: &mut SmallRng) -> Vec<u8> {
    let index = random.random_range(0..input.len());
    match random.random_range(0..8) {
        0 => input.truncate(index),
        1..4 => drop(input.splice(index..=index, BOUNDARY_VALUES.choose(random).unwrap().to_vec())),
        _ => input[index] ^= 1 << random.random_range(0..8),
    }
    input
}

fn check_target(target: FuzzTarget, input_count: usize) {
    let (corpus, mut random) = (target.create_corpus(), SmallRng::seed_from_u64(1));
    let mut inputs = (0..input_count)
        .map(|_| mutate_input(corpus.choose(&mut random).unwrap().clone(), &mut random));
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
