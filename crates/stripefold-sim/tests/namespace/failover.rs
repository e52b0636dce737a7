//! Concurrent creates in one directory while a metadata node fails.

use std::cell::Cell;
use std::time::Duration;

use futures::channel::oneshot;
use stripefold_protocol::controller::{Administer, Health};
use stripefold_protocol::metadata::{LockClass, LockMode};
use stripefold_protocol::{Name, NodeKind};
use stripefold_sim_platform::Machine;

use crate::locks::{open_on_both, set_lock};
use crate::*;

/// Asserts that no create takes longer than `max_stall` after `inject_fault`.
fn check_stall(max_stall: Duration, inject_fault: impl Fn(&Scenario, &Machine)) {
    for node_index in 0..3 {
        let configure = |settings: &mut Settings| settings.directory_split_entries = 64;
        run_scenario(node_index as u64, configure, async |scenario| {
            let Scenario { cluster, a, b } = scenario;
            let directory = a.make_directory(ROOT, "hot").await.unwrap();
            let fault_time = scenario.now() + Duration::from_secs(4);
            let stall = Cell::new(Duration::ZERO);
            let workers = [a, b, a, b].into_iter().enumerate().map(async |(worker, mount)| {
                for index in 0.. {
                    let location = create_location(directory, format!("{worker}-{index}"));
                    let create = async {
                        assert_eq!(mount.lookup(&location).await.unwrap(), None);
                        mount.write_file(&location, b"output").await.unwrap();
                    };
                    let ((), duration) = scenario.measure_duration(create).await;
                    if scenario.now() >= fault_time {
                        stall.set(stall.get().max(duration));
                    }
                    if scenario.now() >= fault_time + Duration::from_secs(3) {
                        break;
                    }
                    scenario.sleep(Duration::from_millis(5)).await;
                }
            });
            let fault = async {
                scenario.sleep(fault_time - scenario.now()).await;
                inject_fault(scenario, &cluster.get_nodes(NodeKind::Metadata)[node_index].machine);
            };
            futures::join!(join_all(workers), fault);
            println!("longest stall: {:?}", stall.get());
            assert!(stall.get() <= max_stall, "stalled for {:?}", stall.get());
        });
    }
}

#[test]
fn killed_node_stalls_creates_for_at_most_350_ms() {
    check_stall(Duration::from_millis(350), |_, machine| machine.kill());
}

#[test]
fn paused_node_stalls_creates_for_at_most_600_ms() {
    check_stall(Duration::from_millis(600), |_, machine| machine.pause());
}

#[test]
fn isolated_node_stalls_creates_for_at_most_600_ms() {
    check_stall(Duration::from_millis(600), |scenario, machine| {
        scenario.cluster.get_world().get_network().isolate_machine(machine);
    });
}

#[test]
fn slow_node_loses_its_shards_and_regains_them_later() {
    for node_index in 0..3 {
        let configure = |settings: &mut Settings| settings.directory_split_entries = 64;
        run_scenario(node_index as u64, configure, async |scenario| {
            let Scenario { cluster, a, .. } = scenario;
            let directory = a.make_directory(ROOT, "hot").await.unwrap();
            create_files(a, directory, "first", 256).await;
            let machine = &cluster.get_nodes(NodeKind::Metadata)[node_index].machine;
            let count_led_shards = async || {
                // The requests update the leader hints that `find_leader` returns.
                scenario.get_shard_statistics().await;
                let shards = (0..cluster.get_admin().get_map().shard_count).map(ShardId);
                let leaders = shards.filter_map(|shard| cluster.find_leader(shard));
                leaders.filter(|node| node.machine.get_name() == machine.get_name()).count()
            };
            scenario.sleep(Duration::from_secs(10)).await;
            assert_eq!(count_led_shards().await, 2);

            let network = cluster.get_world().get_network();
            network.set_link_rate(machine, 100_000);
            let start = scenario.now();
            let mut indexes = 0..;
            let mut run_load = async || {
                create_files(a, directory, &indexes.next().unwrap().to_string(), 64).await;
                scenario.sleep(Duration::from_millis(50)).await;
            };
            let expected_warning =
                format!("{:?} is avoided because it was slow", machine.get_name());
            let is_excluded = async || {
                let warnings = cluster.get_status().await.unwrap().warnings;
                warnings.iter().any(|warning| warning.contains(&expected_warning))
            };
            // Late heartbeats can cause elections first, after which the shards return to the node.
            loop {
                run_load().await;
                if count_led_shards().await == 0 && is_excluded().await {
                    break;
                }
                assert!(scenario.now() - start < Duration::from_secs(10));
            }
            let exclusion_time = scenario.now();
            while scenario.now() - exclusion_time < Duration::from_secs(3) {
                run_load().await;
                assert_eq!(count_led_shards().await, 0);
            }
            network.set_link_rate(machine, 1 << 30);
            assert!(is_excluded().await);
            scenario.sleep(Duration::from_secs(70) - (scenario.now() - exclusion_time)).await;
            assert_eq!(count_led_shards().await, 2);
        });
    }
}

#[test]
fn status_stays_available_during_leadership_transfers() {
    run_default_scenario(async |scenario @ Scenario { cluster, .. }| {
        let node = cluster.add_node(NodeKind::Metadata);
        scenario.sleep(LEASE_TERM).await;
        let id = cluster.find_node_id(&node).unwrap();
        for command in [Administer::DrainNode, Administer::ResumeNode].repeat(4) {
            cluster.administer(command(id)).await.unwrap();
            let deadline = scenario.now() + 2 * LEASE_TERM;
            while scenario.now() < deadline {
                let status = cluster.get_status().await.unwrap();
                assert!(status.health != Health::Unavailable, "the status is unavailable");
            }
        }
    });
}

#[test]
fn idle_holder_delays_a_create_by_at_most_one_second_after_its_leader_is_paused() {
    for phase in 0..10 {
        run_default_scenario(async |scenario| {
            let Scenario { cluster, a, b } = scenario;
            let location = create_location(ROOT, "file");
            scenario.warm_name(&b.client, &location).await;
            scenario.sleep(LEASE_TERM / 40 * phase).await;
            scenario.get_shard_statistics().await;
            cluster.find_leader(ROOT.get_shard()).unwrap().machine.pause();
            let (result, delay) = scenario.measure_duration(a.write_file(&location, b"")).await;
            println!("phase {phase}: {delay:?}");
            assert!(result.is_ok() && delay <= Duration::from_secs(1), "{delay:?}");
        });
    }
}

#[test]
fn a_call_sends_few_requests_during_an_election() {
    run_default_scenario(async |scenario| {
        let cluster = &scenario.cluster;
        let (network, machine) = (cluster.get_world().get_network(), &scenario.a.machine);
        let name = Name::new(&[b'n'; 255][..]).unwrap();
        scenario.get_shard_statistics().await;
        scenario.a.make_directory(ROOT, "session").await.unwrap();
        cluster.find_leader(ROOT.get_shard()).unwrap().machine.kill();
        let initial_bytes = network.get_sent_bytes(machine);
        scenario.a.make_node(&(ROOT, name), FileKind::Regular).await.unwrap();
        let sent_bytes = network.get_sent_bytes(machine) - initial_bytes;
        println!("sent {sent_bytes} bytes");
        assert!(sent_bytes < 2500, "sent {sent_bytes} bytes");
    });
}

/// Returns how long `call` takes while the root's shard loses its leader every `period`.
async fn measure_during_failovers(
    scenario: &Scenario,
    period: Duration,
    call: impl Future<Output = ()>,
) -> Duration {
    let failovers = async {
        for _ in 0..30 {
            scenario.sleep(period).await;
            // `find_leader` returns the node that has answered last.
            scenario.get_shard_statistics().await;
            let leader = scenario.cluster.find_leader(ROOT.get_shard()).unwrap();
            leader.machine.kill();
            scenario.sleep(Duration::from_millis(500)).await;
            leader.start();
        }
    };
    tokio::select! {
        biased;
        ((), duration) = scenario.measure_duration(call) => duration,
        () = failovers => panic!("[bounded time] the call has outlasted all failovers"),
    }
}

#[test]
fn failovers_do_not_restart_the_lease_term_of_a_dead_mount() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let location = create_location(ROOT, "file");
        scenario.warm_name(&a.client, &location).await;
        a.machine.kill();
        let create = async { _ = b.write_file(&location, b"b").await.unwrap() };
        let duration = measure_during_failovers(scenario, LEASE_TERM / 2, create).await;
        assert!((LEASE_TERM / 2..2 * LEASE_TERM).contains(&duration), "{duration:?}");
    });
}

#[test]
fn failovers_do_not_restart_the_session_timeout_of_a_dead_mount() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let (holder, waiter) = open_on_both(scenario).await;
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        // The silence before a renewal must not shorten the timeout after it.
        a.machine.pause();
        scenario.sleep(4 * LEASE_TERM).await;
        a.machine.resume();
        scenario.sleep(LEASE_TERM).await;
        a.machine.kill();
        let lock =
            async { set_lock(b, &waiter, LockClass::Flock, LockMode::Exclusive).await.unwrap() };
        let duration = measure_during_failovers(scenario, 2 * LEASE_TERM, lock).await;
        let timeout = cluster.get_settings().session_timeout;
        assert!(duration.abs_diff(timeout) < LEASE_TERM, "{duration:?}");
    });
}

#[test]
fn pause_of_all_metadata_nodes_during_a_commit_expires_no_live_session() {
    for delay in (0..8).map(|index| index * Duration::from_millis(50)) {
        run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
            let (holder, waiter) = open_on_both(scenario).await;
            set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
            let ((sender, mut grant), mount) = (oneshot::channel(), b.clone());
            b.client.get_runtime().spawn(async move {
                while set_lock(&mount, &waiter, LockClass::Flock, LockMode::Exclusive)
                    .await
                    .is_err()
                {
                    mount.client.get_runtime().sleep(Duration::from_millis(10)).await;
                }
                _ = sender.send(());
            });
            let location = create_location(ROOT, "new");
            assert_eq!(scenario.warm_name(&a.client, &location).await, None);
            // The next maintenance round logs the acknowledgement of this revocation.
            b.write_file(&location, b"").await.unwrap();
            let nodes = cluster.get_nodes(NodeKind::Metadata);
            for node in &nodes {
                node.machine.get_disk().stall_syncs(Duration::from_millis(400));
            }
            scenario.sleep(delay).await;
            nodes.iter().for_each(|node| node.machine.pause());
            a.machine.pause();
            scenario.sleep(cluster.get_settings().session_timeout * 11 / 10).await;
            nodes.iter().for_each(|node| node.machine.resume());
            // After such an outage, a mount's backoff can delay its next renewal by as much.
            scenario.sleep(Duration::from_secs(1)).await;
            a.machine.resume();
            scenario.sleep(2 * LEASE_TERM).await;
            assert_eq!(grant.try_recv(), Ok(None), "the lock passed after a pause at {delay:?}");
            a.make_directory(ROOT, "unfenced").await.unwrap();
        });
    }
}
