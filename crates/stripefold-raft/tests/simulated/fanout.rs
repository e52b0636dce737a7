//! Followers that no commit needs get their entries in batches.

use std::sync::Arc;
use std::time::Duration;

use stripefold_protocol::Settings;
use stripefold_raft::MembershipChange;
use stripefold_sim_platform::{Machine, Simulation, World};

use crate::cluster::{Cluster, GROUP, get_node_id};

const NODE_COUNT: usize = 5;
const SYNC_LATENCY: Duration = Duration::from_micros(300);

/// Returns the leader too.
async fn start_five_voters(world: &World) -> (Arc<Cluster>, usize) {
    let cluster = Cluster::start(world.clone(), NODE_COUNT, 1, Settings::default()).await;
    for id in (3..NODE_COUNT).map(get_node_id) {
        for change in [MembershipChange::AddLearner(id), MembershipChange::Promote(id)] {
            while cluster.change_membership(GROUP, change).await.is_err() {
                world.sleep(Duration::from_millis(100)).await;
            }
        }
    }
    world.get_network().set_latency(Duration::from_micros(50)..=Duration::from_micros(100));
    for machine in &cluster.machines {
        machine.get_disk().set_sync_latency(SYNC_LATENCY..=SYNC_LATENCY);
    }
    world.sleep(Duration::from_secs(5)).await;
    let leader = cluster.wait_for_leader(GROUP).await;
    (cluster, leader)
}

/// The syncs of each node during `write_count` serial writes.
async fn count_syncs(cluster: &Cluster, write_count: usize) -> Vec<u64> {
    let read_counts = || cluster.machines.iter().map(|node| node.get_disk().get_sync_count());
    let initial_counts: Vec<_> = read_counts().collect();
    cluster.write_many(GROUP, write_count, 100).await;
    read_counts().zip(initial_counts).map(|(count, initial)| count - initial).collect()
}

#[test]
fn slower_followers_sync_in_batches_and_receive_the_last_entries() {
    for seed in 0..3 {
        Simulation::new(seed).run(|world| async move {
            let (cluster, leader) = start_five_voters(&world).await;
            let slow_indexes = [1, 3].map(|offset| (leader + offset) % NODE_COUNT);
            for index in slow_indexes {
                let latency = 2 * SYNC_LATENCY;
                cluster.machines[index].get_disk().set_sync_latency(latency..=latency);
            }
            let counts = count_syncs(&cluster, 1000).await;
            assert!(slow_indexes.iter().all(|index| counts[*index] < 100), "{counts:?}");

            world.sleep(Settings::default().election_timeout / 2).await;
            let status = cluster.find_group(leader, GROUP).unwrap().get_status();
            let mut followers = status.followers.values();
            assert!(followers.all(|item| item.matched_index == status.commit_index), "{status:?}");
            cluster.check_convergence(GROUP).await;
        });
    }
}

#[test]
fn all_followers_get_each_entry_at_once_on_a_slow_network() {
    Simulation::new(0).run(|world| async move {
        let (cluster, leader) = start_five_voters(&world).await;
        world.get_network().set_latency(Duration::from_micros(500)..=Duration::from_micros(600));
        // A connection remembers its shortest round trip.
        world.get_network().reset_connections(&cluster.machines[leader]);
        world.sleep(Duration::from_secs(5)).await;
        let counts = count_syncs(&cluster, 200).await;
        assert!(counts.iter().all(|count| *count >= 190), "{counts:?}");
    });
}

#[test]
fn the_failure_of_any_two_disks_or_followers_delays_a_commit_by_under_10_ms() {
    let faults: [fn(&Machine); 3] = [Machine::kill, Machine::pause, |machine| {
        machine.get_disk().stall_syncs(Duration::from_secs(2))
    }];
    for (seed, fault) in (0..12).zip(faults.iter().cycle().enumerate()) {
        let (is_disk_fault, fault) = (fault.0 % 3 == 2, *fault.1);
        Simulation::new(seed).run(|world| async move {
            let (cluster, leader) = start_five_voters(&world).await;
            cluster.write_many(GROUP, 20, 100).await;
            let counts = count_syncs(&cluster, 20).await;
            let mut indexes = Vec::from_iter(0..NODE_COUNT);
            indexes.retain(|index| *index != leader || is_disk_fault);
            indexes.sort_by_key(|index| std::cmp::Reverse(counts[*index]));
            indexes[..2].iter().for_each(|index| fault(&cluster.machines[*index]));
            for _ in 0..100 {
                let start = world.now();
                cluster.write(leader, GROUP, 100).await.unwrap();
                let duration = world.now() - start;
                assert!(duration < Duration::from_millis(10), "{duration:?} with seed {seed}");
            }
        });
    }
}
