//! Log truncation, catching up, snapshots and limits.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use futures::future::join_all;
use stripefold_protocol::{Error, RaftGroupId, Role, Settings};
use stripefold_raft::{MAX_COMMAND_LENGTH, MembershipChange};
use stripefold_sim_platform::{CrashKind, Simulation};

use crate::cluster::{Cluster, GROUP, create_small_log_settings, get_node_id};

#[test]
fn idle_groups_and_groups_without_a_quorum_do_not_pin_the_log() {
    Simulation::new(1).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 4, create_small_log_settings()).await;
        let (idle_group, stuck_group) = (RaftGroupId(1), RaftGroupId(3));
        cluster.write_many(idle_group, 3, 100).await;
        cluster
            .change_membership(stuck_group, MembershipChange::Remove(get_node_id(1)))
            .await
            .unwrap();
        cluster.machines[2].kill();
        assert!(cluster.write(0, stuck_group, 100).await.is_err());
        for _ in 0..10 {
            cluster.write_many(GROUP, 50, 1000).await;
            world.sleep(Duration::from_secs(3)).await;
        }
        let disk = cluster.machines[0].get_disk();
        assert!(disk.list_files().len() < 12, "{:?}", disk.list_files());
        (0..3).for_each(|index| cluster.start_node(index));
        for &id in &cluster.group_ids {
            cluster.check_convergence(id).await;
        }
        // Only node 0 can have won, so the relocated entry is committed now.
        assert_eq!(
            cluster.find_group(2, stuck_group).unwrap().read(|ledger, _, _| ledger.length),
            1
        );
    });
}

/// A batch of several appends seals segments before its records are in the groups' indexes.
#[test]
fn a_segment_is_not_removed_while_its_batch_is_being_written() {
    for delay_milliseconds in [500, 700, 900, 1100] {
        Simulation::new(7).run(|world| async move {
            let cluster = Cluster::start(world.clone(), 1, 1, create_small_log_settings()).await;
            let disk = cluster.machines[0].get_disk();
            world.sleep(Duration::from_secs(3)).await;
            // The checkpoint starts one second after this write.
            cluster.write(0, GROUP, 100).await.unwrap();
            disk.set_sync_latency(Duration::from_millis(200)..=Duration::from_millis(200));
            world.sleep(Duration::from_millis(delay_milliseconds)).await;
            cluster.write(0, GROUP, MAX_COMMAND_LENGTH).await.unwrap();
            world.sleep(Duration::from_millis(700)).await;
            cluster.machines[0].cut_power();
            cluster.start_node(0);
            cluster.check_convergence(GROUP).await;
        });
    }
}

#[test]
fn a_follower_catches_up_from_the_disk_of_a_restarted_leader() {
    Simulation::new(2).run(|world| async move {
        let cluster = Cluster::start(world, 3, 1, Settings::default()).await;
        cluster.machines[2].kill();
        cluster.write_many(GROUP, 3000, 1000).await;
        (0..3).for_each(|index| cluster.start_node(index));
        cluster.check_convergence(GROUP).await;
    });
}

#[test]
fn a_snapshot_survives_a_power_loss_at_each_disk_operation() {
    // Only a large disk gives the snapshot a store of its own.
    for (capacity_bytes, expected_store_count) in [(1 << 30, 1), (1 << 40, 2)] {
        check_power_losses(capacity_bytes, expected_store_count);
    }
}

fn check_power_losses(capacity_bytes: u64, expected_store_count: usize) {
    for operation_count in 0..40 {
        Simulation::new(operation_count).run(|world| async move {
            let cluster = Cluster::start(world.clone(), 3, 1, create_small_log_settings()).await;
            cluster.machines[2].get_disk().set_capacity(capacity_bytes);
            cluster.write_many(GROUP, 5, 100).await;
            cluster.machines[2].kill();
            cluster.write_many(GROUP, 20, 100_000).await;
            world.sleep(Duration::from_secs(3)).await;
            cluster.machines[2]
                .get_disk()
                .crash_after_operations(operation_count, CrashKind::PowerLoss);
            cluster.start_node(2);
            world.sleep(Duration::from_secs(2)).await;
            cluster.machines[2].get_disk().cancel_faults();
            cluster.start_node(2);
            cluster.write_many(GROUP, 1, 100).await;
            cluster.check_convergence(GROUP).await;
            world.sleep(Duration::from_secs(1)).await;
            let disk = cluster.machines[2].start(Role::Node).disk;
            let store_names = disk.list_stores().unwrap();
            assert_eq!(store_names.len(), expected_store_count, "{store_names:?}");
            let mut prefixes = BTreeSet::new();
            let mut collect_prefix = |key: &[u8], _: &[u8]| {
                prefixes.insert(key[..8].to_vec());
                ControlFlow::Continue(())
            };
            for name in store_names {
                disk.open_store(&name).unwrap().scan(&[], &[u8::MAX], &mut collect_prefix).unwrap();
            }
            assert_eq!(prefixes.len(), 2, "expected the checkpoint and one generation");
        });
    }
}

/// A large store halts its writes until a compaction ends. Restarted transfers would prolong that.
#[test]
fn a_snapshot_completes_although_its_receiver_stalls_repeatedly() {
    Simulation::new(1).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 1, create_small_log_settings()).await;
        cluster.write_many(GROUP, 5, 100).await;
        cluster.machines[2].kill();
        // The receiver syncs after 32 MiB.
        for _ in 0..70 {
            cluster.write_many(GROUP, 1, 600_000).await;
        }
        world.sleep(Duration::from_secs(3)).await;
        let stall = Duration::from_secs(15);
        cluster.machines[2].get_disk().set_sync_latency(stall..=stall);
        cluster.start_node(2);
        world.sleep(20 * stall).await;
        let length = cluster.find_group(2, GROUP).unwrap().read(|ledger, _, _| ledger.length);
        assert_eq!(length, 75);
    });
}

/// The follower needs more snapshots than it admits at a time.
#[test]
fn a_follower_with_large_snapshots_catches_up_under_load() {
    Simulation::new(1).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 5, create_small_log_settings()).await;
        cluster.machines[2].kill();
        world.sleep(Duration::from_secs(2)).await;
        for &id in &cluster.group_ids {
            cluster.write_many(id, 40, 100_000).await;
        }
        world.sleep(Duration::from_secs(3)).await;
        world.get_network().set_link_rate(&cluster.machines[2], 20_000_000);
        cluster.start_node(2);
        let write_and_measure_lag = async |&id| {
            for _ in 0..100 {
                cluster.write_many(id, 1, 100_000).await;
                world.sleep(Duration::from_millis(100)).await;
            }
            140 - cluster.find_group(2, id).unwrap().read(|ledger, _, _| ledger.length)
        };
        let lags = join_all(cluster.group_ids.iter().map(write_and_measure_lag)).await;
        assert!(lags.iter().all(|lag| *lag <= 2), "lags in entries: {lags:?}");
        for &id in &cluster.group_ids {
            cluster.check_convergence(id).await;
        }
    });
}

#[test]
fn a_learner_is_promoted_only_after_it_has_caught_up() {
    Simulation::new(3).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 4, 1, Settings::default()).await;
        let change_membership = |change| cluster.change_membership(GROUP, change);
        let (leader, learner) = (get_node_id(0), get_node_id(3));
        cluster.write_many(GROUP, 20, 100).await;
        cluster.machines[3].kill();
        change_membership(MembershipChange::AddLearner(learner)).await.unwrap();
        assert_eq!(change_membership(MembershipChange::Promote(learner)).await, Err(Error::Busy));
        cluster.start_node(3);
        world.sleep(Duration::from_secs(2)).await;
        change_membership(MembershipChange::Promote(learner)).await.unwrap();
        let removal = MembershipChange::Remove(leader);
        assert!(matches!(change_membership(removal).await, Err(Error::Invalid(_))));
        let transfer = move |group: stripefold_raft::Group<_>| async move {
            group.transfer_leadership(learner)
        };
        cluster.run_on_group(0, GROUP, transfer).await.unwrap();
        world.sleep(Duration::from_millis(20)).await;
        assert_eq!(cluster.list_leaders(GROUP), [3]);
        change_membership(removal).await.unwrap();
        let watcher = cluster.find_group(0, GROUP).unwrap().watch_leadership();
        cluster.recreate_replica(0, GROUP).await.unwrap();
        assert!(watcher.has_changed().is_err());
        change_membership(MembershipChange::AddLearner(leader)).await.unwrap();
        cluster.check_convergence(GROUP).await;
    });
}

#[test]
fn overload_and_oversized_commands_are_refused() {
    Simulation::new(4).run(|world| async move {
        let cluster = Cluster::start(world, 3, 1, Settings::default()).await;
        let oversized = cluster.write(0, GROUP, MAX_COMMAND_LENGTH + 1).await;
        assert!(matches!(oversized, Err(Error::Invalid(_))));
        cluster.write(0, GROUP, MAX_COMMAND_LENGTH).await.unwrap();
        let results = join_all((0..30).map(|_| cluster.write(0, GROUP, 1 << 20))).await;
        assert!(results.contains(&Ok(())) && results.contains(&Err(Error::Busy)), "{results:?}");
        cluster.check_convergence(GROUP).await;
    });
}

#[test]
fn commits_wait_for_full_disks_and_then_continue() {
    Simulation::new(6).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 1, Settings::default()).await;
        let set_capacity = |bytes| {
            cluster.machines.iter().for_each(|machine| machine.get_disk().set_capacity(bytes))
        };
        set_capacity(0);
        let write = cluster.write(0, GROUP, 100_000);
        assert!(
            world.get_runtime().run_with_timeout(Duration::from_secs(10), write).await.is_err()
        );
        set_capacity(1 << 30);
        cluster.write_many(GROUP, 1, 100).await;
        cluster.check_convergence(GROUP).await;
    });
}

#[test]
fn a_single_replica_serves_and_recovers() {
    Simulation::new(5).run(|world| async move {
        let cluster = Cluster::start(world, 1, 1, create_small_log_settings()).await;
        cluster.write_many(GROUP, 200, 500).await;
        cluster.read(0, GROUP).await.unwrap();
        cluster.machines[0].cut_power();
        cluster.start_node(0);
        cluster.check_convergence(GROUP).await;
    });
}

#[test]
fn replica_catches_up_although_each_transfer_outlasts_the_log() {
    const PAYLOAD_LENGTH: usize = 2 << 20;
    Simulation::new(1).run(|world| async move {
        // The ledger has 80 MiB, and the log at most 16 MiB.
        let raft_log_retention = bytesize::ByteSize::mib(2);
        let settings = Settings { raft_log_retention, ..Settings::default() };
        let cluster = Cluster::start(world.clone(), 3, 1, settings).await;
        cluster.machines[2].kill();
        cluster.write_many(GROUP, 40, PAYLOAD_LENGTH).await;
        world.get_network().set_link_rate(&cluster.machines[2], 8 << 20);
        cluster.start_node(2);
        for second_count in 0.. {
            cluster.write_many(GROUP, 1, PAYLOAD_LENGTH).await;
            world.sleep(Duration::from_secs(1)).await;
            let [source, receiver] =
                [0, 2].map(|index| cluster.find_group(index, GROUP).unwrap().get_status());
            if receiver.applied_index + 2 >= source.applied_index {
                assert!(second_count > 15, "the first transfer did not outlast the log");
                break;
            }
            assert!(second_count < 90, "the transfer restarts without end");
        }
        cluster.check_convergence(GROUP).await;
    });
}
