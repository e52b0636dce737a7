//! What a seed runs: cluster shape, settings, workloads and fault kinds.

use std::time::Duration;

use bytesize::ByteSize;
use clap::ValueEnum;
use stripefold_protocol::{ErasureCode, ProtocolVersions, Settings};
use stripefold_sim_platform::World;

use crate::kernel::{KernelOptions, Visibility};
use crate::{ClusterOptions, FaultKind, Procedure, WorkloadKind};

/// Replaces the seed's own choices, to aim a search or to narrow a failure down.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Overrides {
    /// Runs only these workloads.
    #[arg(long, value_delimiter = ',')]
    pub workloads: Option<Vec<WorkloadKind>>,
    /// Injects only these faults. Without a value, injects none.
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    pub faults: Option<Vec<FaultKind>>,
    /// Runs this procedure in each seed. Without any of these options, an eighth of the seeds run one.
    #[arg(long)]
    pub procedure: Option<Procedure>,
    /// Runs no workload. Damages disks at random, and follows the advice of `stripefold status`.
    #[arg(long, conflicts_with_all = ["workloads", "faults", "procedure"])]
    pub recovery_state: bool,
    /// Runs the workloads below that policy in each seed, instead of in 30% of them.
    #[arg(long)]
    pub own_children: bool,
    /// Odd seeds vary the tuning constants whose FILE:LINE contains this text, by default all.
    #[arg(long, default_value = "", hide_default_value = true)]
    pub tuning_filter: String,
}

#[derive(Debug)]
pub(crate) struct Plan {
    pub cluster: ClusterOptions,
    /// With which the nodes start.
    pub versions: ProtocolVersions,
    pub mount_count: usize,
    pub workloads: Vec<WorkloadKind>,
    /// The workloads run in automatic trees, as soon as the active version has them.
    pub has_owned_trees: bool,
    /// For each mount and workload.
    pub worker_count: usize,
    /// The probability that a step is dropped midway, as when a signal kills its process.
    pub interruption_probability: f64,
    pub faults: Vec<FaultKind>,
    pub procedure: Option<Procedure>,
    /// How long workloads and faults run.
    pub duration: Duration,
    pub max_network_latency: Duration,
    pub max_sync_latency: Duration,
}

/// Steps and faults start only shortly after multiples of this time. They then overlap as they
/// would under heavy load, and the time in between costs nothing to simulate.
const BURST_INTERVAL: Duration = Duration::from_millis(200);

/// Returns within `max_delay` after the start of the `burst_count`th next burst.
pub(crate) async fn wait_for_burst(world: &World, burst_count: u32, max_delay: Duration) {
    let burst_index = world.now().div_duration_f64(BURST_INTERVAL) as u32 + burst_count;
    let delay = world.generate_duration(Duration::ZERO..=max_delay);
    world.sleep((BURST_INTERVAL * burst_index + delay).saturating_sub(world.now())).await;
}

/// A seed enables a random subset of the features, because a feature can mask the bugs of others.
fn choose_subset<T: Clone>(world: &World, variants: &[T], probability: f64) -> Vec<T> {
    let required_index = world.generate_in_range(0..variants.len());
    let is_chosen = |index| world.generate_bool(probability) || index == required_index;
    (0..variants.len()).filter(|index| is_chosen(*index)).map(|i| variants[i].clone()).collect()
}

impl Plan {
    /// Returns `None` unless a workload makes system calls.
    pub fn generate_kernel_options(&self, world: &World) -> Option<KernelOptions> {
        use Visibility::*;

        self.workloads.iter().any(WorkloadKind::needs_kernel).then(|| KernelOptions {
            visibility: *world.choose_item(&[Full, Full, Mixed, Mixed, NoSystemCalls, Hidden]),
            can_expire: world.generate_bool(0.9),
            is_direct_io_coherent: world.generate_bool(0.7),
            // A longer delay after a reply can outlast the lease of a mount that is paused.
            max_starvation: Duration::from_millis(*world.choose_item(&[1, 20])),
            ..KernelOptions::HEALTHY
        })
    }

    pub fn generate(world: &World, overrides: &Overrides) -> Self {
        let choose_seconds = |values: &[u64]| Duration::from_secs(*world.choose_item(values));
        let (metadata_node_count, replica_count) =
            *world.choose_item(&[(3, 3), (3, 3), (3, 3), (4, 3), (5, 5)]);
        let code = ErasureCode { data_count: world.generate_in_range(3..=4), parity_count: 2 };
        let mut settings = Settings {
            erasure_code: Some(code),
            shard_count: Some(world.generate_in_range(2..=4)),
            metadata_replica_count: Some(replica_count),
            node_out_timeout: choose_seconds(&[2, 4, 10]),
            leader_lease_reads: world.generate_bool(0.7),
            early_reply_round_trip: Duration::from_micros(*world.choose_item(&[0, 0, 500])),
            raft_log_retention: ByteSize::kib(*world.choose_item(&[16, 256, 8192])),
            metadata_cache_size: ByteSize::kib(*world.choose_item(&[16, 1024, 1024])),
            lease_term: choose_seconds(&[1, 2, 5]),
            session_timeout: choose_seconds(&[6, 10]),
            garbage_retention: choose_seconds(&[2, 6]),
            directory_split_entries: *world.choose_item(&[2, 4, 16, 8192]),
            request_timeout: choose_seconds(&[15, 20]),
            repack_age: choose_seconds(&[1, 1, 3, 600]),
            segment_size: ByteSize::mib(2),
            scrub_interval: choose_seconds(&[10, 30]),
            inline_limit: ByteSize(*world.choose_item(&[0, 1024, 64 << 10, 64 << 10])),
            min_fragment_size: ByteSize(*world.choose_item(&[64, 2048, 32 << 10])),
            write_buffer_size: ByteSize::mib(*world.choose_item(&[1, 128])),
            written_cache_size: ByteSize::kib(16),
            clone_cache_size: ByteSize::kib(32),
            disk_cache_directory: world.generate_bool(0.4).then(|| "/cache".into()),
            disk_cache_size: ByteSize::mib(*world.choose_item(&[2, 32])),
            exclusive_leases: world.generate_bool(0.9),
            write_set_split_length: (world.get_seed() % 3 == 2).then_some(1024),
            rotating_disks: Some(world.get_seed() % 4 == 3),
            ..Settings::default()
        };
        let has_owned_trees = overrides.own_children || world.generate_bool(0.3);
        let storage_node_count = code.get_width() + world.generate_in_range(0..=2);
        let mut kinds = WorkloadKind::value_variants().to_vec();
        kinds.retain(|kind| *kind != WorkloadKind::Publication);
        let workloads = choose_subset(world, &kinds, 0.2);
        let faults = choose_subset(world, ValueEnum::value_variants(), 0.25);
        if overrides.workloads.iter().flatten().any(|kind| *kind == WorkloadKind::Publication) {
            (settings.leader_lease_reads, settings.early_reply_round_trip) =
                (false, Duration::ZERO);
            settings.directory_split_entries = settings.directory_split_entries.min(16);
        }
        let is_restricted = overrides.workloads.is_some() || overrides.faults.is_some();
        let procedure = Some(*world.choose_item(Procedure::value_variants()))
            .filter(|_| world.generate_bool(0.125) && !is_restricted);
        Self {
            procedure: overrides.procedure.or(procedure),
            cluster: ClusterOptions { metadata_node_count, storage_node_count, settings },
            versions: ProtocolVersions::default(),
            mount_count: world.generate_in_range(2..=4),
            workloads: overrides.workloads.clone().unwrap_or(workloads),
            has_owned_trees,
            faults: overrides.faults.clone().unwrap_or(faults),
            worker_count: *world.choose_item(&[1, 1, 1, 1, 3]),
            interruption_probability: *world.choose_item(&[0.0, 0.0, 0.05]),
            duration: choose_seconds(&[6, 12, 20]),
            max_network_latency: Duration::from_micros(*world.choose_item(&[250, 250, 5000])),
            max_sync_latency: Duration::from_millis(*world.choose_item(&[1, 1, 20])),
        }
    }
}
