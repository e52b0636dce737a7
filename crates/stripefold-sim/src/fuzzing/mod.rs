//! Feeds arbitrary bytes to the network and disk decoders of a simulated cluster.
//!
//! `fuzz/` drives these targets with libFuzzer, and `tests/fuzzing.rs` with seeded mutations.

mod disk;
mod fixture;
mod network;
mod recorder;

use stripefold_protocol::Role;
use stripefold_sim_platform::Simulation;

use self::fixture::Fixture;

/// Returns the next input, or `None` after the last one.
type Inputs<'a> = &'a mut dyn Iterator<Item = Vec<u8>>;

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
