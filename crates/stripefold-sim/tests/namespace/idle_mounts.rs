//! What mounts cost while they are idle, and how fast many of them start to work.

use stripefold_protocol::NodeKind;
use stripefold_sim::counters::CounterTotals;

use crate::*;

/// By then an unused term has lapsed, and its polls have ended.
const IDLE_DELAY: Duration = Duration::from_secs(35);
const SPLIT_ENTRY_COUNT: u64 = 64;
const SESSION_METHODS: &str =
    "OpenSession CloseSession RenewSessions PollRevocations PollLeaders FindLeader";

struct Farm {
    cluster: SimulatedCluster,
    mounts: Vec<SimulatedMount>,
    counters: CounterTotals,
}

fn run_farm(node_count: usize, mount_count: u32, test: impl AsyncFnOnce(&Farm)) {
    run_configured_farm(node_count, mount_count, |_| {}, test);
}

fn use_small_directories(settings: &mut Settings) {
    settings.directory_split_entries = SPLIT_ENTRY_COUNT;
}

fn run_configured_farm(
    node_count: usize,
    mount_count: u32,
    configure: fn(&mut Settings),
    test: impl AsyncFnOnce(&Farm),
) {
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    let mut options = ClusterOptions {
        metadata_node_count: node_count,
        storage_node_count: 6,
        ..Default::default()
    };
    options.settings.shard_count = Some(2 * node_count as u16);
    configure(&mut options.settings);
    Simulation::new(0).run(async |world| {
        let cluster = SimulatedCluster::start(&world, options).await;
        world.get_network().set_latency(Duration::from_millis(1)..=Duration::from_millis(2));
        let add_mount = async |index| cluster.add_mount(&format!("mount-{index}")).await;
        let mounts = join_all((0..mount_count).map(add_mount)).await;
        mounts.iter().for_each(|mount| mount.client.keep_sessions_open());
        test(&Farm { cluster, mounts, counters: counters.clone() }).await;
    });
}

impl Farm {
    async fn sleep(&self, duration: Duration) {
        self.cluster.get_world().sleep(duration).await;
    }

    fn count_requests(&self, methods: &str) -> u64 {
        let get_count = |method| {
            self.counters.get_total(&format!("stripefold_rpc_client_requests_total {method}"))
        };
        methods.split(' ').map(get_count).sum()
    }

    /// An open loop in 4 directories. Returns the longest create of each second.
    async fn measure_creates(&self, creates_per_second: u32, second_count: u32) -> Vec<Duration> {
        let world = self.cluster.get_world();
        let create_file = async |index: u32| {
            self.sleep(Duration::from_secs(1) * index / creates_per_second).await;
            let (mount, start) = (&self.mounts[index as usize % self.mounts.len()], world.now());
            let mut directory = ROOT;
            for name in ["job".to_owned(), (index / 7 % 4).to_string()] {
                directory = mount.lookup(&create_location(directory, name)).await.unwrap().unwrap();
            }
            mount
                .write_file(&create_location(directory, index.to_string()), b"output")
                .await
                .unwrap();
            world.now() - start
        };
        let latencies = join_all((0..creates_per_second * second_count).map(create_file)).await;
        latencies
            .chunks(creates_per_second as usize)
            .map(|chunk| *chunk.iter().max().unwrap())
            .collect()
    }

    async fn make_output_directories(&self) {
        let job = self.mounts[0].make_directory(ROOT, "job").await.unwrap();
        for index in 0..4 {
            self.mounts[0].make_directory(job, index.to_string()).await.unwrap();
        }
    }
}

#[test]
fn idle_mount_with_leases_in_all_shards_sends_under_2_requests_per_second() {
    for node_count in [3, 12] {
        run_farm(node_count, 1, async |farm| {
            let mount = &farm.mounts[0];
            for index in 0..8 * node_count {
                let directory = mount.make_directory(ROOT, index.to_string()).await.unwrap();
                mount.lookup(&create_location(directory, "absent")).await.unwrap();
            }
            farm.sleep(IDLE_DELAY).await;
            let initial_count = farm.count_requests(SESSION_METHODS);
            farm.sleep(Duration::from_secs(40)).await;
            let request_count = farm.count_requests(SESSION_METHODS) - initial_count;
            assert!((1..=64).contains(&request_count), "{request_count} with {node_count} nodes");
        });
    }
}

#[test]
fn idle_mount_stays_connected_to_all_storage_nodes() {
    run_farm(3, 1, async |farm| {
        let cluster = farm.mounts[0].client.get_cluster();
        for _ in 0..10 {
            farm.sleep(Duration::from_secs(50)).await;
            let now = cluster.get_runtime().now();
            let min_time =
                stripefold_platform::Instant(now.0.saturating_sub(Duration::from_secs(230)));
            for node in cluster.get_map().nodes.values() {
                assert!(cluster.get_rpc().has_received_since(&node.address, min_time), "{node:?}");
            }
        }
        assert_eq!(farm.count_requests("ProbeStorage"), 3 * 6);
    });
}

#[test]
fn idle_holder_delays_no_change_and_keeps_its_other_leases() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let directory = b.make_directory(ROOT, "directory").await.unwrap();
        let [changed, unchanged] = [ROOT, directory].map(|id| create_location(id, "file"));
        for location in [&changed, &unchanged] {
            scenario.warm_name(&a.client, location).await;
        }
        scenario.sleep(IDLE_DELAY).await;
        a.machine.pause();
        cluster.find_leader(ROOT.get_shard()).unwrap().machine.kill();
        let (inode, delay) = scenario.measure_duration(b.write_file(&changed, b"")).await;
        assert!(delay < LEASE_TERM / 4, "{delay:?}");
        a.machine.resume();

        // The first lookups only start the terms.
        assert_eq!(
            [&changed, &unchanged].map(|name| lookup_locally(&a.client, name)),
            [None; 2],
            "[close-to-open]"
        );
        scenario.sleep(LEASE_TERM / 4).await;
        assert_eq!(lookup_locally(&a.client, &unchanged), Some(None));
        assert_eq!(a.lookup(&changed).await.unwrap(), Some(inode.unwrap()), "[close-to-open]");
    });
}

#[test]
fn idle_mounts_start_5000_creates_per_second_within_500_ms() {
    run_farm(8, 200, async |farm| {
        farm.make_output_directories().await;
        farm.sleep(2 * LEASE_TERM).await;
        for node in farm.cluster.get_nodes(NodeKind::Metadata) {
            farm.cluster.get_world().get_network().set_packet_rate(&node.machine, 36_000);
        }
        let latencies = farm.measure_creates(5000, 1).await;
        assert!(latencies[0] <= Duration::from_millis(500), "{latencies:?}");
    });
}

#[test]
fn nodes_combine_the_accesses_and_the_statfs_calls_of_many_mounts() {
    const MOUNT_COUNT: u64 = 200;
    // The first 64 sessions of a shard send their accesses themselves.
    run_farm(3, 64, async |farm| {
        let (writer, mut inodes) = (&farm.mounts[0], Vec::new());
        for index in 0..24 {
            let directory = writer.make_directory(ROOT, index.to_string()).await.unwrap();
            inodes.push(writer.write_file(&create_location(directory, "file"), b"").await.unwrap());
        }
        farm.sleep(LEASE_TERM).await;
        let readers = join_all((0..MOUNT_COUNT).map(async |index| {
            let client = farm.cluster.add_mount(&format!("reader-{index}")).await.client;
            for inode in &inodes {
                let handle = client.open(*inode, Default::default()).await.unwrap().handle;
                client.record_access(handle).unwrap();
                client.release(handle).await.unwrap();
            }
            assert_eq!(client.get_statistics().await.unwrap().inode_count, 49);
            client
        }));
        let _readers = readers.await;
        farm.sleep(2 * LEASE_TERM).await;
        assert!(farm.count_requests("GetShardStatistics") < MOUNT_COUNT / 2);
        assert!(farm.count_requests("RecordAccesses ForwardAccesses") < 2 * MOUNT_COUNT);
        for inode in inodes {
            let inode = farm.mounts[1].client.get_attributes(inode).await.unwrap().inode;
            assert!(inode.atime > inode.ctime, "{inode:?}");
        }
    });
}

#[test]
fn short_job_leases_no_partition_of_the_split_directory_above_it() {
    run_configured_farm(5, 2, use_small_directories, async |farm| {
        let [writer, job] = &farm.mounts[..] else { unreachable!() };
        let directory = make_split_directory(writer).await;
        farm.sleep(Duration::from_secs(5)).await;
        let walk_paths = async |count| {
            let initial_count = farm.count_requests("GetPartitionReport AcquireLeases");
            for _ in 0..count {
                let needs_times = std::future::ready(false);
                job.client.get_needed_attributes(directory, needs_times).await.unwrap();
                farm.sleep(Duration::from_millis(5)).await;
            }
            farm.count_requests("GetPartitionReport AcquireLeases") - initial_count
        };
        assert_eq!(walk_paths(250).await, 1);
        // A long job gets the times from all 10 partitions, and with them the kernel's cache.
        assert_eq!(walk_paths(100).await, 20);
        assert!(job.client.get_attributes(directory).now_or_never().is_some());
    });
}

#[test]
fn stat_of_a_hot_directory_shows_each_completed_change_with_few_requests() {
    const MOUNT_COUNT: u32 = 100;
    const STEP_COUNT: u32 = 12;
    run_configured_farm(10, MOUNT_COUNT, use_small_directories, async |farm| {
        let directory = make_split_directory(&farm.mounts[0]).await;
        let completed_count = std::cell::Cell::new(0);
        let run_steps = async |round: u32| {
            let run_mount = async |(index, mount): (usize, &SimulatedMount)| {
                for step in 0..STEP_COUNT {
                    mount
                        .make_directory(directory, format!("{round}-{index}-{step}"))
                        .await
                        .unwrap();
                    let min_count = completed_count.get() + 1;
                    completed_count.set(min_count);
                    let link_count = mount.get_attributes(directory).await.unwrap().link_count;
                    assert!(
                        link_count >= 2 + min_count,
                        "[close-to-open] {link_count} < 2 + {min_count}"
                    );
                }
            };
            join_all(farm.mounts.iter().enumerate().map(run_mount)).await;
        };
        run_steps(0).await;
        // Each call would take 20 requests.
        let request_count = farm.count_requests("GetPartitionReport GatherPartitionReports");
        assert!(request_count < u64::from(6 * MOUNT_COUNT * STEP_COUNT), "{request_count}");

        let partitions = &farm.mounts[0].get_attributes(directory).await.unwrap().partitions;
        let gathering_shard = partitions[(directory.0 % partitions.len() as u64) as usize];
        let pause_leader = async {
            farm.sleep(Duration::from_millis(50)).await;
            farm.cluster.find_leader(gathering_shard).unwrap().machine.pause();
        };
        futures::join!(run_steps(1), pause_leader);
    });
}

#[test]
fn path_walks_of_a_new_or_idle_mount_request_no_partition_report() {
    run_farm(3, 2, async |farm| {
        farm.make_output_directories().await;
        let mount = &farm.mounts[1];
        for _ in 0..2 {
            farm.sleep(IDLE_DELAY).await;
            let initial_count = farm.count_requests("GetPartitionReport");
            let mut directory = ROOT;
            for name in ["job", "0"] {
                directory = mount.lookup(&create_location(directory, name)).await.unwrap().unwrap();
                let needs_times = std::future::ready(false);
                mount.client.get_needed_attributes(directory, needs_times).await.unwrap();
            }
            farm.sleep(Duration::from_millis(100)).await;
            assert_eq!(farm.count_requests("GetPartitionReport"), initial_count);
            assert!(mount.client.get_attributes(directory).now_or_never().is_some());
        }
    });
}

#[test]
fn writers_of_a_split_directory_request_no_lease_at_each_pause() {
    run_configured_farm(3, 8, use_small_directories, async |farm| {
        let directory = make_split_directory(&farm.mounts[0]).await;
        let create_files = async |numbers: std::ops::Range<u32>| {
            let run_writer = async |(index, mount): (usize, &SimulatedMount)| {
                for number in numbers.clone() {
                    let location = create_location(directory, format!("{index}-{number}"));
                    assert_eq!(mount.lookup(&location).await, Ok(None));
                    mount.make_node(&location, FileKind::Regular).await.unwrap();
                }
            };
            join_all(farm.mounts.iter().enumerate().map(run_writer)).await;
        };
        create_files(0..80).await;
        farm.sleep(Duration::from_secs(10)).await;
        let initial_count = farm.count_requests("AcquireLeases");
        create_files(80..84).await;
        let request_count = farm.count_requests("AcquireLeases") - initial_count;
        assert!(request_count <= 8, "{request_count} requests for 32 creates");
    });
}

#[test]
fn idle_metadata_node_sends_under_8_announcements_and_space_queries_per_second() {
    run_farm(12, 0, async |farm| {
        farm.sleep(Duration::from_secs(5)).await;
        let initial_count = farm.count_requests("AnnounceNode GetMetadataSpace");
        farm.sleep(Duration::from_secs(16)).await;
        let request_count = farm.count_requests("AnnounceNode GetMetadataSpace") - initial_count;
        assert!((1..8 * 12 * 16).contains(&request_count), "{request_count}");
    });
}

async fn make_split_directory(mount: &SimulatedMount) -> InodeId {
    let directory = mount.make_directory(ROOT, "shared").await.unwrap();
    create_files(mount, directory, "initial", 2 * SPLIT_ENTRY_COUNT as usize).await;
    assert!(!mount.get_attributes(directory).await.unwrap().partitions.is_empty());
    directory
}
