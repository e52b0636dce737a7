//! Rebuilds at 8+3 on aged disks, with an open loop of client requests.
//!
//! The files hold zeros, which need no memory in a simulated disk.

use std::cell::RefCell;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use stripefold_client::OpenOptions;
use stripefold_protocol::{InodeId, Membership, NodeKind, Settings};
use stripefold_sim::{
    ClusterOptions, SimulatedCluster, SimulatedMount, SimulatedNode, create_location,
};
use stripefold_sim_platform::{DiskCounters, Simulation};

const MIB: f64 = (1 << 20) as f64;
const FILE_KIB_RANGE: [f64; 2] = [2.0, 16384.0];
const READ_LENGTH: usize = 4096;
const CREATE_LENGTH: usize = 256 << 10;
/// The other requests are reads.
const CREATE_SHARE: f64 = 0.075;
const LINK_RATE: u64 = 1_250_000_000;
const TIMEOUT: Duration = Duration::from_secs(900);

#[derive(Clone, Copy, Debug)]
struct Scenario {
    node_count: usize,
    written_mib_per_node: f64,
    deleted_share: f64,
    /// Per node. 16 keep a rotating disk about a quarter busy.
    requests_per_second: f64,
    is_disk_rotating: bool,
    /// The setting.
    rotating_disks: bool,
}

struct Fixture {
    cluster: SimulatedCluster,
    nodes: Vec<SimulatedNode>,
    mount: SimulatedMount,
    files: Vec<(InodeId, usize)>,
    requests_per_second: f64,
}

impl Fixture {
    async fn start(world: &stripefold_sim_platform::World, scenario: Scenario) -> Self {
        let settings = Settings {
            erasure_code: Some("8+3".parse().unwrap()),
            node_out_timeout: Duration::from_secs(2),
            garbage_retention: Duration::from_secs(2),
            rotating_disks: Some(scenario.rotating_disks),
            segment_size: Settings::default().segment_size,
            inline_limit: Settings::default().inline_limit,
            ..ClusterOptions::default().settings
        };
        let options = ClusterOptions {
            storage_node_count: scenario.node_count,
            settings,
            ..Default::default()
        };
        let cluster = SimulatedCluster::start(world, options).await;
        let (nodes, mount) = (cluster.get_nodes(NodeKind::Storage), cluster.add_mount("a").await);
        Self {
            cluster,
            nodes,
            mount,
            files: Vec::new(),
            requests_per_second: scenario.requests_per_second,
        }
    }

    /// Writes files whose lengths have a uniform logarithm, and deletes a random part of them. The
    /// last files are all deleted: the unclustered end of a log is large here, but not on a full disk.
    async fn age_disks(&mut self, scenario: Scenario) {
        let world = self.cluster.get_world();
        let mut remaining_bytes =
            scenario.written_mib_per_node * MIB * scenario.node_count as f64 * 8.0 / 11.0;
        let lengths = std::iter::from_fn(|| {
            let [min, max] = FILE_KIB_RANGE.map(f64::ln);
            let length = 1024.0 * world.generate_in_range(min..max).exp();
            remaining_bytes -= length;
            (remaining_bytes > 0.0).then_some(length as usize)
        });
        let writes = stream::iter(lengths.enumerate()).map(async |(index, length)| {
            let location = create_location(InodeId::ROOT, index.to_string());
            (self.mount.write_file(&location, &vec![0; length]).await.unwrap(), length, location)
        });
        let files: Vec<_> = writes.buffer_unordered(16).collect().await;
        self.wait_until_idle().await;
        let kept_count = files.len() * 3 / 4;
        for (index, (inode, length, location)) in files.into_iter().enumerate() {
            match index >= kept_count || world.generate_bool(scenario.deleted_share) {
                true => self.mount.unlink(&location).await.unwrap(),
                false => self.files.push((inode, length)),
            }
        }
        self.wait_until_idle().await;
    }

    async fn wait_until_idle(&self) {
        loop {
            let written_bytes = self.sum_counters().written_bytes;
            self.cluster.get_world().sleep(Duration::from_secs(8)).await;
            if self.sum_counters().written_bytes - written_bytes < 4 << 20 {
                return;
            }
        }
    }

    /// Without the first node.
    fn sum_counters(&self) -> DiskCounters {
        let counters = self.nodes[1..].iter().map(|node| node.machine.get_disk().get_counters());
        counters.fold(DiskCounters::default(), |sum, counters| DiskCounters {
            read_count: sum.read_count + counters.read_count,
            read_bytes: sum.read_bytes + counters.read_bytes,
            written_bytes: sum.written_bytes + counters.written_bytes,
            busy_duration: sum.busy_duration + counters.busy_duration,
        })
    }

    async fn run_request(&self, is_create: bool) {
        let world = self.cluster.get_world();
        if is_create {
            let name = format!("new-{}", world.get_runtime().generate_u64());
            let location = create_location(InodeId::ROOT, name);
            self.mount.write_file(&location, &vec![0; CREATE_LENGTH]).await.unwrap();
            return;
        }
        let &(inode, length) = world.choose_item(&self.files);
        let file = self.mount.open_file(inode, OpenOptions::default()).await.unwrap();
        // A read at offset 0 would start a readahead.
        let offset = world.generate_in_range(1..length as u64);
        let bytes = self.mount.client.read(file.handle, offset, READ_LENGTH).await.unwrap();
        assert!(!bytes.is_empty() && bytes.iter().all(|byte| *byte == 0));
        file.close().await.unwrap();
    }

    /// Returns the output of `phase`, and the p99 of the reads and of the creates that started during it.
    async fn run_clients<T>(&self, phase: impl Future<Output = T>) -> (T, [Duration; 2]) {
        let world = self.cluster.get_world();
        let latencies = RefCell::new([Vec::new(), Vec::new()]);
        let measure_request = async |is_create: bool| {
            let start = world.now();
            self.run_request(is_create).await;
            latencies.borrow_mut()[usize::from(is_create)].push(world.now() - start);
        };
        let (mut phase, mut requests) = (std::pin::pin!(phase), FuturesUnordered::new());
        let (node_rate, mut next_time) = (self.requests_per_second, world.now());
        let output = loop {
            tokio::select! {
                biased;
                output = &mut phase => break output,
                Some(()) = requests.next() => {}
                () = world.sleep(next_time.saturating_sub(world.now())) => {
                    requests.push(measure_request(world.generate_bool(CREATE_SHARE)));
                    let gap = -world.generate_in_range(1e-9..1.0_f64).ln() / node_rate;
                    next_time += Duration::from_secs_f64(gap / self.nodes.len() as f64);
                }
            }
        };
        requests.collect::<()>().await;
        let compute_p99 = |mut latencies: Vec<Duration>| {
            latencies.sort_unstable();
            latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default()
        };
        (output, latencies.take().map(compute_p99))
    }
}

/// Returns the MB/s per survivor.
fn measure_rebuild(scenario: Scenario) -> f64 {
    Simulation::new(0).with_poll_limit(u64::MAX).run(async |world| {
        let mut fixture = Fixture::start(&world, scenario).await;
        fixture.age_disks(scenario).await;
        let (admin, survivor_count) = (fixture.cluster.get_admin(), scenario.node_count as f64 - 1.0);
        let write_amplification = fixture.sum_counters().written_bytes as f64
            / (scenario.written_mib_per_node * MIB * survivor_count);
        for node in &fixture.nodes {
            world.get_network().set_link_rate(&node.machine, LINK_RATE);
            if scenario.is_disk_rotating {
                node.machine.get_disk().enable_rotation();
            }
        }
        let normal_duration = Duration::from_secs_f64(scenario.written_mib_per_node.min(1200.0) / 40.0);
        let ((), normal_tails) = fixture.run_clients(world.sleep(normal_duration)).await;
        let normal_busy_share = fixture.sum_counters().busy_duration.div_duration_f64(normal_duration);

        let lost_id = fixture.cluster.find_node_id(&fixture.nodes[0]).unwrap();
        let status = fixture.cluster.get_status().await.unwrap();
        fixture.nodes[0].machine.cut_power();
        let is_out = || admin.get_map().nodes[&lost_id].membership == Membership::Out;
        assert!(fixture.run_clients(world.wait_until(TIMEOUT, is_out)).await.0);
        let (start, before) = (world.now(), fixture.sum_counters());
        let is_rebuilt = || {
            let groups = &admin.get_map().placement_groups;
            !groups.iter().flat_map(|group| &group.slots).any(|slot| slot.has_source(lost_id))
        };
        let (is_rebuilt, tails) = fixture.run_clients(world.wait_until(TIMEOUT, is_rebuilt)).await;
        assert!(is_rebuilt);
        let (duration, after) = (world.now() - start, fixture.sum_counters());

        world.sleep(Duration::from_secs(2)).await;
        let lost_bytes = fixture.cluster.get_status().await.unwrap().usage.rebuilt_bytes as f64;
        let busy_share = (after.busy_duration - before.busy_duration).div_duration_f64(duration);
        let rate = lost_bytes / 1e6 / survivor_count / duration.as_secs_f64();
        println!(
            "{rate:.2} MB/s per survivor: {:.0} MiB in {duration:.1?}; mean fragment {} KiB, written {:.2} times\n\
             {:.1} reads per MiB and {:.1} bytes per byte, with those of clients; \
             disks {:.0}% busy before and {:.0}% during\n\
             p99 of reads and creates: {normal_tails:.1?} before and {tails:.1?} during",
            lost_bytes / MIB,
            status.usage.stored_bytes / status.usage.fragment_count / 1024,
            write_amplification,
            (after.read_count - before.read_count) as f64 * MIB / lost_bytes,
            (after.read_bytes - before.read_bytes) as f64 / lost_bytes,
            100.0 * normal_busy_share / survivor_count,
            100.0 * busy_share / survivor_count,
        );
        rate
    })
}

/// The rate is in simulated time. The start takes much of so short a rebuild, so without seeks it
/// reaches only three quarters of the promised rate.
#[test]
#[should_panic(expected = "MB/s per survivor")]
fn known_issue_rebuild_of_unclustered_hard_disks_reaches_half_of_the_promised_rate() {
    let rate = measure_rebuild(Scenario {
        node_count: 14,
        written_mib_per_node: 100.0,
        deleted_share: 0.25,
        requests_per_second: 16.0,
        is_disk_rotating: true,
        rotating_disks: false,
    });
    assert!(rate >= 8.4 / 2.0, "{rate:.2} MB/s per survivor");
}

fn read_variable<T: std::str::FromStr>(name: &str, default: T) -> T {
    let parse = |text: String| text.parse().unwrap_or_else(|_| panic!("{name} is invalid: {text}"));
    std::env::var(name).map_or(default, parse)
}

#[test]
#[ignore = "a measurement of some minutes; docs/benchmarking.md has its command"]
fn measure_rebuild_of_aged_disks() {
    let is_disk_rotating = read_variable("REBUILD_ROTATING_MODEL", true);
    let scenario = Scenario {
        node_count: read_variable("REBUILD_NODE_COUNT", 14),
        written_mib_per_node: read_variable("REBUILD_MIB_PER_NODE", 3400.0),
        deleted_share: read_variable("REBUILD_DELETED_SHARE", 0.25),
        requests_per_second: read_variable("REBUILD_REQUEST_RATE", 16.0),
        is_disk_rotating,
        rotating_disks: read_variable("REBUILD_ROTATING_SETTING", is_disk_rotating),
    };
    measure_rebuild(scenario);
}
