//! Metadata disks that are old or damaged, on one node or on several at once (I8, I10).

mod advice;
mod backups;
mod damage;
mod old_disks;
mod refusals;
mod repair;
mod single_shards;
mod stripe_checks;

use std::collections::BTreeSet;
use std::time::Duration;

use stripefold_controller::recovery::Survey;
use stripefold_metadata::recovery::{RecoveryOptions, accept_rollback};
use stripefold_protocol::controller::Health;
use stripefold_protocol::{Errno, InodeId, NodeId, NodeKind, ProtocolVersions, Result, Settings};
use stripefold_sim::checks::{audit_fragments, check_namespace};
use stripefold_sim::{
    ClusterOptions, SimulatedCluster, SimulatedMount, SimulatedNode, create_location,
    generate_content,
};
use stripefold_sim_platform::{DiskSnapshot, Simulation, World};

const SECOND: Duration = Duration::from_secs(1);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than each timeout after which a node could vote, set data aside or delete a fragment.
const REFUSAL_DURATION: Duration = Duration::from_secs(20);
const FILE_LENGTH: usize = 20_000;

struct Fixture {
    world: World,
    cluster: SimulatedCluster,
    metadata: Vec<SimulatedNode>,
    storage: Vec<SimulatedNode>,
    /// Has written the files `0..10`.
    writer: SimulatedMount,
    directories: Vec<InodeId>,
}

fn run_scenario(scenario: impl AsyncFn(Fixture)) {
    run_scenario_with_options(ClusterOptions::default(), scenario);
}

fn run_scenario_with_options(options: ClusterOptions, scenario: impl AsyncFn(Fixture)) {
    run_scenario_with_versions(options, ProtocolVersions::default(), scenario);
}

/// `STRIPEFOLD_SEED_COUNT` widens the search.
fn run_scenario_with_versions(
    options: ClusterOptions,
    versions: ProtocolVersions,
    scenario: impl AsyncFn(Fixture),
) {
    let seed_count = std::env::var("STRIPEFOLD_SEED_COUNT").map_or(2, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        Simulation::new(seed).run(async |world| {
            scenario(Fixture::start(world, options.clone(), versions).await).await
        });
    }
}

impl Fixture {
    async fn start(world: World, options: ClusterOptions, versions: ProtocolVersions) -> Self {
        let settings = Settings {
            garbage_retention: 2 * SECOND,
            scrub_interval: 40 * SECOND,
            request_timeout: 10 * SECOND,
            ..options.settings
        };
        let options = ClusterOptions { settings, ..options };
        let cluster = SimulatedCluster::start_with_versions(&world, options, versions).await;
        let writer = cluster.add_mount("writer").await;
        let mut directories = Vec::new();
        for index in 0..3 {
            directories
                .push(writer.make_directory(InodeId::ROOT, format!("{index}")).await.unwrap());
        }
        let [metadata, storage] =
            [NodeKind::Metadata, NodeKind::Storage].map(|kind| cluster.get_nodes(kind));
        let fixture = Self { world, cluster, metadata, storage, writer, directories };
        fixture.write_files(&fixture.writer, 0..10).await;
        fixture.world.sleep(2 * SECOND).await;
        fixture
    }

    fn locate_file(&self, number: u64) -> stripefold_sim::Location {
        let directory = self.directories[number as usize % self.directories.len()];
        create_location(directory, format!("file-{number}"))
    }

    async fn write_files(&self, mount: &SimulatedMount, numbers: std::ops::Range<u64>) {
        for number in numbers {
            let content = generate_content(number, FILE_LENGTH);
            mount.write_file(&self.locate_file(number), &content).await.unwrap();
        }
    }

    /// Returns false if the file does not exist. Panics if it has wrong bytes.
    async fn read_file(&self, mount: &SimulatedMount, number: u64) -> Result<bool> {
        let Some(inode) = mount.lookup(&self.locate_file(number)).await? else { return Ok(false) };
        assert!(mount.read_file(inode).await? == generate_content(number, FILE_LENGTH));
        Ok(true)
    }

    async fn start_mount(&self) -> Result<SimulatedMount> {
        let name = format!("mount-{}", self.world.get_runtime().generate_u64());
        self.cluster.start_mount(&self.cluster.add_machine(&name)).await
    }

    /// Waits for health `ok`, and checks that exactly the `expected` files of `0..100` exist.
    async fn check_recovery(&self, expected: impl IntoIterator<Item = u64>) {
        self.cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        let (mount, expected) = (self.start_mount().await.unwrap(), BTreeSet::from_iter(expected));
        for number in 0..100 {
            assert_eq!(
                self.read_file(&mount, number).await,
                Ok(expected.contains(&number)),
                "{number}"
            );
        }
        let check_tree = || check_namespace(&self.cluster, &mount);
        self.cluster.wait_until_ok("namespace", RECOVERY_TIMEOUT, check_tree).await;
        // The first audit also closes the connections that a power loss has broken.
        assert!(audit_fragments(&self.cluster).await.unwrap().damaged_fragments.is_empty());
        let audit = audit_fragments(&self.cluster).await.unwrap();
        assert!(audit.damaged_fragments.is_empty() && audit.unverified_count == 0, "{audit:?}");
        mount.client.shut_down().await.unwrap();
    }

    /// Checks that no mount is served, and that the nodes name `cause`.
    async fn check_refusal(&self, cause: &str) {
        self.world.sleep(REFUSAL_DURATION).await;
        let problems = Survey::collect(self.cluster.get_admin()).await.list_problems();
        assert!(problems.iter().any(|problem| problem.contains(cause)), "{problems:?}");
        let result = async { self.read_file(&self.start_mount().await?, 0).await }.await;
        assert_eq!(result.map_err(|error| error.to_errno()), Err(Errno::Io));
    }

    async fn check_repair_is_required(&self) {
        self.world.sleep(REFUSAL_DURATION).await;
        let status = self.cluster.get_status().await.unwrap();
        assert_eq!(status.health, Health::Unavailable);
        assert!(status.problems.concat().contains("admin repair"), "{:?}", status.problems);
        let error =
            async { self.read_file(&self.start_mount().await?, 0).await }.await.unwrap_err();
        assert!(error.to_string().contains("admin repair"), "{error}");
    }

    async fn accept_rollback(&self, should_ignore_unreachable: bool) -> Result<usize> {
        let options = RecoveryOptions { should_ignore_unreachable, ..Default::default() };
        Ok(accept_rollback(self.cluster.get_admin(), options).await?.len())
    }

    fn list_node_ids(&self) -> Vec<Option<NodeId>> {
        self.metadata.iter().map(|node| self.cluster.find_node_id(node)).collect()
    }
}

fn kill_nodes(nodes: &[SimulatedNode]) {
    nodes.iter().for_each(|node| node.machine.kill());
}

fn start_nodes(nodes: &[SimulatedNode]) {
    nodes.iter().for_each(SimulatedNode::start);
}

fn copy_disks(nodes: &[SimulatedNode]) -> Vec<DiskSnapshot> {
    nodes.iter().map(|node| node.machine.get_disk().create_snapshot()).collect()
}

fn restore_disks(nodes: &[SimulatedNode], snapshots: &[DiskSnapshot]) {
    kill_nodes(nodes);
    for (node, snapshot) in nodes.iter().zip(snapshots) {
        node.machine.get_disk().restore_snapshot(snapshot);
    }
}
