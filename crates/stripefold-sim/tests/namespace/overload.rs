//! Many mounts create files on metadata machines whose packet rate is limited (I9).

use std::cell::Cell;

use stripefold_protocol::NodeKind;
use stripefold_protocol::metadata::OpenSession;
use stripefold_sim::counters::CounterTotals;

use crate::*;

const MOUNT_COUNT: u32 = 100;
const WORKERS_PER_MOUNT: u32 = 16;
const MACHINE_COUNT: u32 = 3;
const PACKETS_PER_SECOND: u32 = 1000;
/// The rate of creates that fills the machines with one packet per request, and with nothing else.
const UNBATCHED_CAPACITY: u32 = MACHINE_COUNT * PACKETS_PER_SECOND / 2;
/// More than twice what the cluster completes with shared packets.
const OFFERED_RATE: u32 = 6 * UNBATCHED_CAPACITY;
const STORM_DURATION: Duration = Duration::from_secs(10);
const MEASURED_SECOND_COUNT: u32 = 2;

#[derive(Debug)]
struct StormOutcome {
    /// In the last seconds.
    creates_per_second: u32,
    max_late_latency: Duration,
    election_count: u64,
}

/// Creates files in 4 new directories. `inject_fault` runs before the measured seconds.
fn run_storm(inject_fault: impl Fn(&SimulatedCluster)) -> StormOutcome {
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    let count_elections = || counters.get_total("stripefold_raft_elections_won_total");
    Simulation::new(0).run(async |world| {
        let options = ClusterOptions {
            metadata_node_count: MACHINE_COUNT as usize,
            storage_node_count: 6,
            ..ClusterOptions::default()
        };
        let cluster = SimulatedCluster::start(&world, options).await;
        let add_mount = async |index| cluster.add_mount(&format!("mount-{index}")).await;
        let mounts = join_all((0..MOUNT_COUNT).map(add_mount)).await;
        let job = mounts[0].make_directory(ROOT, "job").await.unwrap();
        for index in 0..4 {
            mounts[0].make_directory(job, index.to_string()).await.unwrap();
        }
        world.sleep(Duration::from_secs(1)).await;
        for node in cluster.get_nodes(NodeKind::Metadata) {
            world.get_network().set_packet_rate(&node.machine, PACKETS_PER_SECOND);
        }
        let (start, initial_election_count) = (world.now(), count_elections());
        let end = start + STORM_DURATION;
        let measured_times = end - Duration::from_secs(MEASURED_SECOND_COUNT.into())..end;
        let (create_count, max_late_latency) = (Cell::new(0), Cell::new(Duration::ZERO));
        let worker_count = MOUNT_COUNT * WORKERS_PER_MOUNT;
        let run_worker = async |worker: u32| {
            let mount = &mounts[(worker % MOUNT_COUNT) as usize];
            for index in (worker..).step_by(worker_count as usize) {
                let due_time = start + Duration::from_secs(1) * index / OFFERED_RATE;
                world.sleep(due_time.saturating_sub(world.now())).await;
                let create_start = world.now();
                if create_start >= end {
                    break;
                }
                let mut directory = ROOT;
                for name in ["job".to_owned(), (index / MOUNT_COUNT % 4).to_string()] {
                    directory =
                        mount.lookup(&create_location(directory, name)).await.unwrap().unwrap();
                }
                let location = create_location(directory, index.to_string());
                mount.write_file(&location, b"output").await.unwrap();
                create_count
                    .update(|count| count + u32::from(measured_times.contains(&world.now())));
                if create_start >= measured_times.start {
                    max_late_latency.update(|latency| latency.max(world.now() - create_start));
                }
            }
        };
        let fault = world.sleep(measured_times.start - start).map(|()| inject_fault(&cluster));
        futures::join!(join_all((0..worker_count).map(run_worker)), fault);
        let outcome = StormOutcome {
            creates_per_second: create_count.get() / MEASURED_SECOND_COUNT,
            max_late_latency: max_late_latency.get(),
            election_count: count_elections() - initial_election_count,
        };
        println!("{outcome:?}");
        outcome
    })
}

#[test]
fn twice_the_capacity_causes_no_election_and_no_collapse() {
    let outcome = run_storm(|_| {});
    assert_eq!(outcome.election_count, 0);
    assert!(outcome.creates_per_second >= UNBATCHED_CAPACITY);
}

#[test]
fn congested_node_that_falls_silent_is_still_replaced() {
    let outcome = run_storm(|cluster| cluster.get_nodes(NodeKind::Metadata)[1].machine.pause());
    assert!(outcome.election_count > 0 && outcome.max_late_latency < Duration::from_secs(7));
}

#[test]
fn commits_renew_no_grant_while_the_shard_has_space() {
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    run_default_scenario(async |scenario| {
        let cluster = &scenario.cluster;
        for node in cluster.get_nodes(NodeKind::Metadata) {
            node.machine.get_disk().set_capacity(1 << 30);
            // A node divides its disk when it starts.
            node.start();
        }
        scenario.sleep(Duration::from_secs(5)).await;
        cluster.wait_until_healthy(Duration::from_secs(30)).await;
        // After these sessions, a grant is smaller than one commit.
        let request = OpenSession { shard: ROOT.get_shard(), client: Default::default() };
        for _ in 0..200 {
            cluster.call_leader(request.shard, &request).await.unwrap();
        }
        let a = cluster.add_mount("last").await;
        for index in 0..20 {
            let file =
                a.create_exclusively(&create_location(ROOT, index.to_string())).await.unwrap();
            a.client.write(file.handle, 0, b"output").await.unwrap();
            file.close().await.unwrap();
        }
        assert_eq!(counters.get_total("stripefold_rpc_server_requests_total RenewSpaceGrant"), 0);
    });
}
