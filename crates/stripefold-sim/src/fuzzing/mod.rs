//! Feeds arbitrary bytes to the network and disk decoders of a simulated cluster.
//!
//! `fuzz/` drives these targets with libFuzzer, and `tests/fuzzing.rs` with seeded mutations.

mod disk;
mod fixture;
mod network;
mod recorder;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stripefold_protocol::{Role, encode};
use stripefold_sim_platform::Simulation;

use self::fixture::Fixture;

/// Returns the next input, or `None` after the last one.
type Inputs<'a> = &'a mut dyn Iterator<Item = Vec<u8>>;

/// Truncates `input`, flips a bit, or replaces a variable-length integer with a boundary value.
pub fn mutate_input(input: &[u8], seed: u64) -> Vec<u8> {
    let (mut output, mut random) = (input.to_vec(), SmallRng::seed_from_u64(seed));
    if input.is_empty() {
        return output;
    }
    let start = random.random_range(0..input.len());
    let continuation_count = input[start..].iter().take_while(|byte| **byte >= 0x80).count();
    let end = input.len().min(start + continuation_count + 1);
    let limit = u64::MAX >> [0, 1, 2, 16, 32, 33, 48, 56, 63][random.random_range(0..9)];
    match random.random_range(0..8) {
        0 => output.truncate(start),
        1..3 => output[start] ^= 1 << random.random_range(0..8),
        _ => drop(output.splice(start..end, encode(&(limit - random.random_range(0..2))))),
    }
    output
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum FuzzTarget {
    Frames,
    Responses,
    ClientRequests,
    NodeRequests,
    DiskRecords,
}

impl FuzzTarget {
    /// Valid inputs, recorded from the traffic and the disks of the fixture.
    pub fn create_corpus(self) -> Vec<Vec<u8>> {
        let mut corpus = self.run_in_fixture(async |fixture| match self {
            Self::Frames => network::collect_streams(fixture),
            Self::Responses => network::collect_responses(fixture),
            Self::ClientRequests => network::collect_requests(fixture, &[Role::Client]),
            Self::NodeRequests => network::collect_requests(fixture, Role::NODE_OR_ADMIN),
            Self::DiskRecords => disk::collect_records(fixture).await,
        });
        corpus.sort();
        corpus.dedup();
        corpus
    }

    /// Applies all `inputs` to one cluster. Returns how many of them had a successful result.
    ///
    /// # Panics
    /// If a task panics, or if a client's input stops a node or leaves the cluster unusable.
    pub fn run_inputs(self, inputs: Inputs<'_>) -> usize {
        self.run_in_fixture(async |fixture| match self {
            Self::Frames => network::send_streams(fixture, inputs).await,
            Self::Responses => inputs.filter(|input| network::decode_response(input)).count(),
            Self::ClientRequests => network::send_client_requests(fixture, inputs).await,
            Self::NodeRequests => network::send_node_requests(fixture, inputs).await,
            Self::DiskRecords => disk::recover_records(fixture, inputs).await,
        })
    }

    fn run_in_fixture<T>(self, task: impl AsyncFnOnce(&Fixture) -> T) -> T {
        // A single replica applies its own log without a quorum.
        let metadata_node_count = if self == Self::NodeRequests { 3 } else { 1 };
        Simulation::new(1).run(async |world| {
            let fixture = Fixture::start(&world, metadata_node_count).await;
            task(&fixture).await
        })
    }
}
