//! Failover times and the stability of a healthy leader, in simulated time.

use std::time::Duration;

use stripefold_protocol::{Error, Settings};
use stripefold_sim_platform::{Machine, Simulation, World};

use crate::cluster::{Cluster, GROUP};

/// The time from `fault` on the leader until another node completes a write, for 30 seeds.
fn measure_failovers(leader_lease_reads: bool, fault: fn(&World, &Machine)) -> Vec<Duration> {
    let measure_failover = |world: World| async move {
        let settings = Settings { leader_lease_reads, ..Settings::default() };
        let cluster = Cluster::start(world.clone(), 3, 1, settings).await;
        world.sleep(world.generate_duration(Duration::from_secs(1)..=Duration::from_secs(2))).await;
        cluster.write_many(GROUP, 3, 100).await;
        let leader = cluster.wait_for_leader(GROUP).await;
        let start = world.now();
        fault(&world, &cluster.machines[leader]);
        while cluster.write((leader + 1) % 3, GROUP, 8).await.is_err()
            && cluster.write((leader + 2) % 3, GROUP, 8).await.is_err()
        {
            world.sleep(Duration::from_millis(1)).await;
        }
        world.now() - start
    };
    let mut times: Vec<_> =
        (0..30).map(|seed| Simulation::new(seed).run(measure_failover)).collect();
    times.sort();
    println!("leases {leader_lease_reads}: median {:?}, maximum {:?}", times[15], times[29]);
    times
}

fn check_failover_time(limit: Duration, fault: fn(&World, &Machine)) {
    for leader_lease_reads in [false, true] {
        let times = measure_failovers(leader_lease_reads, fault);
        assert!(times.iter().all(|time| *time < limit), "{times:?}");
    }
}

#[test]
fn a_killed_leader_is_replaced_within_300_ms() {
    check_failover_time(Duration::from_millis(300), |_, machine| machine.kill());
}

#[test]
fn a_paused_leader_is_replaced_within_700_ms() {
    check_failover_time(Duration::from_millis(700), |_, machine| machine.pause());
}

#[test]
fn an_isolated_leader_is_replaced_within_700_ms() {
    check_failover_time(Duration::from_millis(700), |world, machine| {
        world.get_network().isolate_machine(machine);
    });
}

#[test]
fn an_isolated_leader_fails_its_requests_within_700_ms() {
    Simulation::new(1).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 1, Settings::default()).await;
        world.sleep(Duration::from_secs(1)).await;
        let leader = cluster.wait_for_leader(GROUP).await;
        world.get_network().isolate_machine(&cluster.machines[leader]);
        let start = world.now();
        assert_eq!(cluster.write(leader, GROUP, 8).await, Err(Error::NotLeader { leader: None }));
        assert!(world.now() - start < Duration::from_millis(700));
    });
}

#[test]
fn slow_disks_and_returning_followers_do_not_depose_the_leader() {
    Simulation::new(2).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 1, Settings::default()).await;
        let leader = cluster.wait_for_leader(GROUP).await;
        let term = cluster.get_term(leader, GROUP);
        cluster
            .machines
            .iter()
            .for_each(|machine| machine.get_disk().stall_syncs(Duration::from_secs(3)));
        cluster.write(leader, GROUP, 8).await.unwrap();
        let follower_index = (leader + 1) % 3;
        let follower = &cluster.machines[follower_index];
        let steps: [&dyn Fn(); 7] = [
            &|| follower.pause(),
            &|| follower.resume(),
            &|| world.get_network().isolate_machine(follower),
            &|| world.get_network().heal_partitions(),
            &|| cluster.start_node(follower_index),
            &|| world.get_network().reset_connections(&cluster.machines[leader]),
            &|| world.get_network().block_link(&cluster.machines[leader], follower),
        ];
        for step in steps {
            step();
            world.sleep(Duration::from_secs(5)).await;
            cluster.write(leader, GROUP, 8).await.unwrap();
        }
        assert_eq!(cluster.get_term(leader, GROUP), term);
    });
}

#[test]
fn a_leader_with_a_stalled_disk_keeps_committing_and_then_hands_over() {
    for seed in 0..20 {
        Simulation::new(seed).run(|world| async move {
            let cluster = Cluster::start(world.clone(), 3, 1, Settings::default()).await;
            // A founder that opens its replica after the first append joins at the next heartbeat.
            cluster.check_convergence(GROUP).await;
            let leader = cluster.wait_for_leader(GROUP).await;
            cluster.machines[leader].get_disk().stall_syncs(Duration::from_secs(20));
            let start = world.now();
            cluster.write_many(GROUP, 10, 8).await;
            assert!(world.now() - start < Duration::from_millis(100));
            world.sleep(Duration::from_secs(6)).await;
            assert_ne!(cluster.wait_for_leader(GROUP).await, leader);
            cluster.check_convergence(GROUP).await;
        });
    }
}

#[test]
fn elections_finish_on_disks_slower_than_the_election_timeout() {
    Simulation::new(4).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 1, Settings::default()).await;
        let latency = Duration::from_millis(800)..=Duration::from_millis(1200);
        cluster
            .machines
            .iter()
            .for_each(|machine| machine.get_disk().set_sync_latency(latency.clone()));
        cluster.machines[cluster.wait_for_leader(GROUP).await].kill();
        cluster.write_many(GROUP, 2, 8).await;
    });
}

#[test]
fn idle_groups_cost_no_syncs_and_little_traffic() {
    Simulation::new(5).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 256, Settings::default()).await;
        world.sleep(Duration::from_secs(5)).await;
        let machine = &cluster.machines[0];
        let measure =
            || (machine.get_disk().get_sync_count(), world.get_network().get_sent_bytes(machine));
        let (sync_count, sent_bytes) = measure();
        world.sleep(Duration::from_secs(10)).await;
        assert_eq!(measure().0, sync_count);
        // The limit is per second, so that a shorter default heartbeat interval cannot raise it.
        let bytes_per_second = (measure().1 - sent_bytes) / 10;
        assert!(bytes_per_second < 20_000, "{bytes_per_second} bytes per second");
    });
}

#[test]
fn a_leader_that_was_replaced_while_its_clock_stopped_answers_no_read() {
    Simulation::new(1).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 1, Settings::default()).await;
        cluster.check_convergence(GROUP).await;
        cluster.read(0, GROUP).await.unwrap();
        world.get_network().isolate_machine(&cluster.machines[0]);
        cluster.machines[0].pause_with_stopped_clocks(write_at_successor(&world, &cluster)).await;
        assert!(cluster.read(0, GROUP).await.is_err(), "the replaced leader has answered");
    });
}

/// Repeats a write at nodes 1 and 2 until one of them commits it.
async fn write_at_successor(world: &World, cluster: &Cluster) {
    while cluster.write(1, GROUP, 8).await.is_err() && cluster.write(2, GROUP, 8).await.is_err() {
        world.sleep(Duration::from_millis(1)).await;
    }
}

/// Node 2 campaigns all the time, and node 1 wrongly takes the leader for dead.
#[test]
fn a_follower_that_suspects_its_leader_still_honors_the_lease() {
    for seed in 0..30 {
        Simulation::new(seed).run(|world| async move {
            let settings = Settings { leader_lease_reads: true, ..Settings::default() };
            let cluster = Cluster::start(world.clone(), 3, 1, settings).await;
            let (network, machines) = (world.get_network(), &cluster.machines);
            cluster.check_convergence(GROUP).await;
            network.partition_machines(&machines[..1], &machines[2..]);
            world
                .sleep(world.generate_duration(Duration::from_secs(1)..=Duration::from_secs(2)))
                .await;
            network.block_link(&machines[0], &machines[1]);
            while cluster.write(1, GROUP, 8).await.is_err()
                && cluster.write(2, GROUP, 8).await.is_err()
            {
                network.reset_connections(&machines[0]);
                world.sleep(Duration::from_millis(1)).await;
            }
            assert!(cluster.read(0, GROUP).await.is_err());
        });
    }
}

#[test]
fn a_restart_with_a_shorter_election_timeout_honors_the_earlier_lease() {
    Simulation::new(1).run(|world| async move {
        let election_timeout = Duration::from_secs(10);
        let settings =
            Settings { election_timeout, leader_lease_reads: true, ..Settings::default() };
        let cluster = Cluster::start(world.clone(), 3, 1, settings).await;
        cluster.check_convergence(GROUP).await;
        cluster.read(0, GROUP).await.unwrap();
        world.get_network().isolate_machine(&cluster.machines[0]);
        cluster.settings.lock().election_timeout = Duration::from_millis(100);
        [1, 2].into_iter().for_each(|index| cluster.start_node(index));
        write_at_successor(&world, &cluster).await;
        assert!(cluster.read(0, GROUP).await.is_err());
    });
}

#[test]
fn long_entry_on_slow_links_causes_no_election_and_is_sent_once() {
    const ENTRY_LENGTH: usize = 2 << 20;
    // A follower that has missed an append is probed, and the others get a stream of appends.
    for is_probed in [false, true] {
        Simulation::new(6).run(|world| async move {
            let cluster = Cluster::start(world.clone(), 3, 1, Settings::default()).await;
            let (leader, network) = (cluster.wait_for_leader(GROUP).await, world.get_network());
            let (term, follower) = (cluster.get_term(leader, GROUP), (leader + 1) % 3);
            world.sleep(Duration::from_secs(1)).await;
            if is_probed {
                cluster.machines[follower].kill();
                world.sleep(Duration::from_secs(1)).await;
            }
            network.set_link_rate(&cluster.machines[leader], 1 << 20);
            let sent_bytes = network.get_sent_bytes(&cluster.machines[leader]);
            let read = async {
                world.sleep(Duration::from_millis(500)).await;
                let start = world.now();
                cluster.read(leader, GROUP).await.unwrap();
                assert!(world.now() - start < Duration::from_millis(300));
            };
            futures::join!(cluster.write(leader, GROUP, ENTRY_LENGTH), read).0.unwrap();
            if is_probed {
                cluster.start_node(follower);
            }
            world.sleep(Duration::from_secs(20)).await;
            cluster.check_convergence(GROUP).await;
            assert_eq!(cluster.get_term(leader, GROUP), term);
            let sent_bytes = network.get_sent_bytes(&cluster.machines[leader]) - sent_bytes;
            assert!(sent_bytes < 5 * ENTRY_LENGTH as u64 / 2, "{sent_bytes} bytes");
        });
    }
}

#[test]
fn leader_whose_long_appends_never_arrive_steps_down() {
    Simulation::new(7).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 1, Settings::default()).await;
        let leader = cluster.wait_for_leader(GROUP).await;
        for follower in [1, 2].map(|offset| &cluster.machines[(leader + offset) % 3]) {
            world.get_network().block_inbound_writes(follower, 1500);
        }
        let start = world.now();
        let result = cluster.write(leader, GROUP, 4096).await;
        assert!(matches!(result, Err(Error::NotLeader { .. })), "{result:?}");
        assert!(world.now() - start < Duration::from_secs(2));
    });
}
