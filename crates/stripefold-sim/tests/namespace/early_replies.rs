//! Mutations that return on the replicas' acknowledgements, and reads whose client confirms the term.

use stripefold_protocol::NodeKind;
use stripefold_sim::counters::CounterTotals;
use stripefold_sim_platform::Machine;

use crate::*;

const LATENCY: Duration = Duration::from_millis(10);

/// Gives every link `latency` from before the first connection of the mounts.
fn run_with_latency(latency: Duration, test: impl AsyncFnOnce(&Scenario)) {
    let mut options = ClusterOptions { storage_node_count: 6, ..ClusterOptions::default() };
    options.settings.exclusive_leases = false;
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, options).await;
        world.get_network().set_latency(latency..=latency);
        for node in cluster.get_nodes(NodeKind::Metadata) {
            node.machine.get_disk().set_sync_latency(latency / 10..=latency / 10);
        }
        let (a, b) = (cluster.add_mount("a").await, cluster.add_mount("b").await);
        let scenario = Scenario { cluster, a, b };
        for index in 0..3 {
            create_in_root(&scenario, &format!("earlier-{index}")).await;
            scenario.sleep(PROPAGATION_DELAY).await;
        }
        test(&scenario).await;
    });
}

async fn create_in_root(scenario: &Scenario, name: &str) -> (InodeId, Duration) {
    let location = create_location(ROOT, name);
    let creation = scenario.a.make_node(&location, FileKind::Regular);
    let (inode, duration) = scenario.measure_duration(creation).await;
    (inode.unwrap(), duration)
}

fn get_leader_and_followers(scenario: &Scenario) -> (Machine, Vec<Machine>) {
    let leader = scenario.cluster.find_leader(ROOT.get_shard()).unwrap().machine;
    let machines = scenario.cluster.get_nodes(NodeKind::Metadata).into_iter();
    let machines = machines.map(|node| node.machine);
    let followers = machines.filter(|machine| machine.get_name() != leader.get_name()).collect();
    (leader, followers)
}

#[test]
fn mutation_takes_three_messages_on_a_slow_network_and_four_on_a_fast_one() {
    for (latency, expected_count) in [(LATENCY, 3), (Duration::from_micros(200), 4)] {
        run_with_latency(latency, async |scenario| {
            let (_, duration) = create_in_root(scenario, "file").await;
            assert_eq!(duration.div_duration_f64(latency) as u32, expected_count, "{duration:?}");
        });
    }
}

#[test]
fn read_sees_a_change_whose_commit_the_leader_never_learns() {
    for is_leader_killed in [false, true] {
        run_with_latency(LATENCY, async |scenario| {
            let (leader, followers) = get_leader_and_followers(scenario);
            let network = scenario.cluster.get_world().get_network();
            followers.iter().for_each(|follower| network.block_link(follower, &leader));
            let (inode, duration) = create_in_root(scenario, "file").await;
            assert!(duration < 4 * LATENCY, "{duration:?}");
            if is_leader_killed {
                leader.kill();
            }
            let (directory, name) = create_location(ROOT, "file");
            let shard = ROOT.get_shard();
            let request = stripefold_protocol::metadata::GetInodes {
                shard,
                inodes: vec![inode],
                cache: Default::default(),
            };
            let inodes = scenario.cluster.call_leader(shard, &request).await.unwrap().value;
            assert!(inodes[0].is_some());
            assert_eq!(scenario.b.lookup(&(directory, name)).await.unwrap(), Some(inode));
        });
    }
}

#[test]
fn mutation_does_not_return_before_a_follower_has_synced_it() {
    run_with_latency(LATENCY, async |scenario| {
        let sync_latency = 10 * LATENCY;
        for follower in get_leader_and_followers(scenario).1 {
            follower.get_disk().set_sync_latency(sync_latency..=sync_latency);
        }
        let (_, duration) = create_in_root(scenario, "file").await;
        assert!(duration >= 3 * LATENCY + sync_latency, "{duration:?}");
    });
}

#[test]
fn leader_is_not_counted_before_its_own_sync() {
    run_with_latency(LATENCY, async |scenario| {
        let ((leader, followers), sync_latency) =
            (get_leader_and_followers(scenario), 10 * LATENCY);
        leader.get_disk().set_sync_latency(sync_latency..=sync_latency);
        followers[0].pause();
        let (_, duration) = create_in_root(scenario, "file").await;
        assert!(duration >= 2 * LATENCY + sync_latency, "{duration:?}");
    });
}

#[test]
fn mutation_that_revokes_a_lease_waits_for_its_holder() {
    run_with_latency(LATENCY, async |scenario| {
        let location = create_location(ROOT, "file");
        assert_eq!(scenario.warm_name(&scenario.b.client, &location).await, None);
        scenario.cluster.get_world().get_network().isolate_machine(&scenario.b.machine);
        create_in_root(scenario, "file").await;
        assert_eq!(lookup_locally(&scenario.b.client, &location), None);
    });
}

/// The duration of a read that no lease can answer.
async fn measure_uncached_lookup(scenario: &Scenario, name: &str) -> (Option<InodeId>, Duration) {
    let (directory, name) = create_location(ROOT, name);
    let lookup = scenario.b.client.lookup_uncached(directory, &name);
    match scenario.measure_duration(lookup).await {
        (Ok(LookupReply::Found(reply)), duration) => (Some(reply.attributes.inode.id), duration),
        (result, duration) => (result.map(|_| None).unwrap(), duration),
    }
}

/// Connects mount `b` to each replica, and waits for the end of its request for a lease.
async fn prepare_reader(scenario: &Scenario) {
    measure_uncached_lookup(scenario, "file").await;
    scenario.sleep(PROPAGATION_DELAY).await;
}

#[test]
fn read_takes_one_round_trip_while_a_follower_is_paused() {
    run_with_latency(LATENCY, async |scenario| {
        prepare_reader(scenario).await;
        get_leader_and_followers(scenario).1[0].pause();
        let (_, duration) = measure_uncached_lookup(scenario, "file").await;
        assert!(duration < 3 * LATENCY, "{duration:?}");
    });
}

#[test]
fn read_succeeds_for_a_client_that_reaches_only_the_leader() {
    run_with_latency(LATENCY, async |scenario| {
        let (inode, _) = create_in_root(scenario, "file").await;
        prepare_reader(scenario).await;
        let (network, followers) =
            (scenario.cluster.get_world().get_network(), get_leader_and_followers(scenario).1);
        network.partition_machines(std::slice::from_ref(&scenario.b.machine), &followers);
        let (found, duration) = measure_uncached_lookup(scenario, "file").await;
        assert_eq!(found, Some(inode));
        assert!(duration < 16 * LATENCY, "{duration:?}");
    });
}

#[test]
fn client_rejects_the_reply_of_a_leader_that_was_replaced_while_its_clock_stopped() {
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    run_with_latency(LATENCY, async |scenario| {
        prepare_reader(scenario).await;
        let (leader, mut followers) = get_leader_and_followers(scenario);
        let network = scenario.cluster.get_world().get_network();
        // A create that waited in the former leader would also delay its reads.
        followers.push(scenario.a.machine.clone());
        network.partition_machines(std::slice::from_ref(&leader), &followers);
        let (cluster, group) = (scenario.b.client.get_cluster(), ROOT.get_shard().into());
        let leader_id = cluster.get_leader_hint(group).unwrap();
        let mut inode = None;
        let create = async { inode = Some(create_in_root(scenario, "file").await.0) };
        leader.pause_with_stopped_clocks(create).await;
        cluster.note_leader(group, leader_id);
        assert_eq!(measure_uncached_lookup(scenario, "file").await.0, inode);
        assert!(
            counters.get_total("stripefold_rpc_repeated_reads_total") > 0,
            "no reply was stale"
        );
    });
}
