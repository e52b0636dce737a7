//! Storage nodes in a simulated cluster.

mod damage;
mod health;
mod integrity;
mod rebuild;
mod rebuild_benchmark;
mod rebuild_rate;
mod requests;
mod restarts;
mod rotating_disks;
mod space;
mod verification;

use std::time::Duration;

use anyhow::ensure;
use stripefold_protocol::{InodeId, NodeKind, Result, Settings};
use stripefold_sim::checks::audit_fragments;
use stripefold_sim::{
    ClusterOptions, SimulatedCluster, SimulatedMount, SimulatedNode, create_location,
    generate_content,
};
use stripefold_sim_platform::Simulation;

const TIMEOUT: Duration = Duration::from_secs(120);
/// Gives stripes with k = 1, with k between 1 and 4, and with k = 4.
const FILE_LENGTHS: [usize; 4] = [3000, 20_000, 70_000, 300_000];

struct Fixture {
    cluster: SimulatedCluster,
    nodes: Vec<SimulatedNode>,
    mount: SimulatedMount,
    /// The inode and length of each file. Its index is its name and the seed of its content.
    files: Vec<(InodeId, usize)>,
}

fn run_scenario(configure: impl Fn(&mut Settings), scenario: impl AsyncFn(&mut Fixture)) {
    run_scenario_on_cluster(|options| configure(&mut options.settings), scenario);
}

fn run_scenario_on_cluster(
    configure: impl Fn(&mut ClusterOptions),
    scenario: impl AsyncFn(&mut Fixture),
) {
    for seed in 0..2 {
        let mut options = ClusterOptions::default();
        options.settings.node_out_timeout = Duration::from_secs(2);
        options.settings.garbage_retention = Duration::from_secs(2);
        configure(&mut options);
        Simulation::new(seed).with_poll_limit(5_000_000).run(async |world| {
            let cluster = SimulatedCluster::start(&world, options).await;
            let (nodes, mount) =
                (cluster.get_nodes(NodeKind::Storage), cluster.add_mount("a").await);
            scenario(&mut Fixture { cluster, nodes, mount, files: Vec::new() }).await;
        });
    }
}

impl Fixture {
    async fn write_file(&mut self, length: usize) -> Result<()> {
        let index = self.files.len();
        let location = create_location(InodeId::ROOT, index.to_string());
        let content = generate_content(index as u64, length);
        self.files.push((self.mount.write_file(&location, &content).await?, length));
        Ok(())
    }

    async fn write_files(&mut self, count: usize) {
        for length in FILE_LENGTHS.into_iter().cycle().take(count) {
            self.write_file(length).await.unwrap();
        }
    }

    /// Uses a new client, which has no cached data.
    async fn verify_files(&self) {
        let name = format!("reader-{}", self.cluster.get_world().now().as_micros());
        let mount = self.cluster.add_mount(&name).await;
        for (index, &(inode, length)) in self.files.iter().enumerate() {
            let content = mount.read_file(inode).await.unwrap();
            assert!(content == generate_content(index as u64, length), "file {index} differs");
        }
    }

    async fn sleep_seconds(&self, seconds: u64) {
        self.cluster.get_world().sleep(Duration::from_secs(seconds)).await;
    }

    /// Waits until the holders have a valid copy of every fragment of every file.
    async fn wait_for_redundancy(&self) {
        let check_fragments = async || {
            let audit = audit_fragments(&self.cluster).await?;
            ensure!(audit.damaged_fragments.is_empty() && audit.unverified_count == 0, "{audit:?}");
            Ok(())
        };
        self.cluster.wait_until_ok("redundancy", TIMEOUT, check_fragments).await;
        self.cluster.wait_until_healthy(TIMEOUT).await;
    }

    async fn get_stored_bytes(&self) -> u64 {
        // The status reflects the last heartbeats.
        self.sleep_seconds(2).await;
        self.cluster.get_status().await.unwrap().usage.stored_bytes
    }

    async fn wait_for_stored_bytes(&self, expected: u64) {
        let check_usage = async || {
            let usage = self.cluster.get_status().await?.usage;
            ensure!(usage.stored_bytes == expected, "{usage:?}, expected {expected} stored bytes");
            Ok(())
        };
        self.cluster.wait_until_ok("stored bytes", TIMEOUT, check_usage).await;
    }

    async fn wait_for_incomplete_slots(&self) {
        let admin = self.cluster.get_admin();
        let has_incomplete_slots = || {
            let groups = &admin.get_map().placement_groups;
            groups.iter().any(|group| group.slots.iter().any(|slot| !slot.is_complete))
        };
        assert!(self.cluster.get_world().wait_until(TIMEOUT, has_incomplete_slots).await);
    }

    /// Slow syncs keep a rebuild running long enough to inject a fault into it.
    fn set_sync_latency(&self, milliseconds: u64) {
        let latency = Duration::from_millis(milliseconds);
        self.nodes
            .iter()
            .for_each(|node| node.machine.get_disk().set_sync_latency(latency..=latency));
    }
}
