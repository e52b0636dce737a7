//! Exactly-once mutations, expiry, shutdown and pins.

use std::time::Duration;

use futures::FutureExt;
use stripefold_client::OpenOptions;
use stripefold_metadata::RaiseChangeBarriers;
use stripefold_protocol::metadata::{
    LiftChangeBarrier, OpenSession, RenewSessions, RenewalRequest,
};
use stripefold_protocol::{Errno, NodeKind, Peer, Role, Scope};
use stripefold_rpc::ClusterClient;

use crate::*;

async fn count_sessions(scenario: &Scenario) -> u64 {
    scenario.get_shard_statistics().await.iter().map(|shard| shard.session_count).sum()
}

#[test]
fn mutation_takes_effect_once_although_replies_are_lost() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, .. } = scenario;
        for index in 0..40 {
            for node in cluster.get_nodes(NodeKind::Metadata) {
                cluster
                    .get_world()
                    .get_network()
                    .reset_connection_after_writes(&node.machine, index % 8);
            }
            let location = create_location(ROOT, format!("directory-{index}"));
            a.make_node(&location, FileKind::Directory).await.unwrap();
            a.remove_directory(&location).await.unwrap();
        }
    });
}

#[test]
fn cancelled_mutation_completes_and_invalidates_the_kernel() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let location = create_location(ROOT, "file");
        a.write_file(&location, b"").await.unwrap();
        scenario.warm_name(&a.client, &location).await;
        scenario.sleep(LEASE_TERM).await;
        assert!(a.lookup(&location).await.unwrap().is_some());
        assert!(a.client.unlink(ROOT, &location.1).now_or_never().is_none());
        scenario.sleep(PROPAGATION_DELAY).await;
        assert_eq!(a.lookup(&location).await.unwrap(), None);
        assert_eq!(b.lookup(&location).await.unwrap(), None);
    });
}

#[test]
fn mutation_without_a_reply_fails_in_bounded_time_and_is_not_hidden() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, .. } = scenario;
        let (location, network) =
            (create_location(ROOT, "fifo"), cluster.get_world().get_network());
        a.get_attributes(ROOT).await.unwrap();
        scenario.warm_name(&a.client, &location).await;
        for node in cluster.get_nodes(NodeKind::Metadata) {
            network.block_link(&node.machine, &a.machine);
        }
        let (result, delay) =
            scenario.measure_duration(a.make_node(&location, FileKind::Fifo)).await;
        assert_eq!(result.unwrap_err().to_errno(), Errno::Io);
        assert!(delay <= cluster.get_settings().request_timeout + PROPAGATION_DELAY, "{delay:?}");
        network.heal_partitions();
        assert!(a.lookup(&location).await.unwrap().is_some());
    });
}

#[test]
fn expired_session_is_replaced_without_an_error() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, .. } = scenario;
        a.write_file(&create_location(ROOT, "before"), b"data").await.unwrap();
        a.machine.pause();
        scenario.sleep(2 * cluster.get_settings().session_timeout).await;
        assert_eq!(count_sessions(scenario).await, 0);
        a.machine.resume();
        a.write_file(&create_location(ROOT, "after"), &[7; 100_000]).await.unwrap();
    });
}

#[test]
fn shutdown_commits_files_and_leaves_no_lease() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let location = create_location(ROOT, "later");
        scenario.warm_name(&a.client, &location).await;
        let file = a.create_file(&create_location(ROOT, "open")).await.unwrap();
        a.client.write(file.handle, 0, b"unflushed").await.unwrap();
        a.client.shut_down().await.unwrap();
        assert_eq!(count_sessions(scenario).await, 0);
        let (result, delay) = scenario.measure_duration(b.write_file(&location, b"")).await;
        assert!(result.is_ok() && delay < PROPAGATION_DELAY, "{delay:?}");
        assert_eq!(b.read_file(file.inode).await.unwrap(), "unflushed");
    });
}

#[test]
fn idle_session_is_closed_only_for_new_settings() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let location = create_location(ROOT, "file");
        a.write_file(&location, b"").await.unwrap();
        a.client.shut_down().await.unwrap();
        b.unlink(&location).await.unwrap();
        assert_eq!(count_sessions(scenario).await, 1);
        let session = b.client.find_session(ROOT.get_shard());
        scenario.sleep(3 * cluster.get_settings().session_timeout).await;
        assert_eq!(b.client.find_session(ROOT.get_shard()), session);
        assert_eq!(count_sessions(scenario).await, 1);
        crate::settings::restart_with_short_timeouts(scenario).await;
        scenario.sleep(LEASE_TERM).await;
        assert_eq!(count_sessions(scenario).await, 0);
        b.write_file(&location, b"").await.unwrap();
    });
}

#[test]
fn open_file_outlasts_its_unlink_until_it_is_closed() {
    const RETENTION: Duration = Duration::from_secs(2);
    let configure = |settings: &mut Settings| settings.garbage_retention = RETENTION;
    run_scenario(1, configure, async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (location, content) = (create_location(ROOT, "file"), vec![7; 100_000]);
        let inode = a.write_file(&location, &content).await.unwrap();
        let file = b.open_file(inode, OpenOptions::default()).await.unwrap();
        a.unlink(&location).await.unwrap();
        scenario.sleep(10 * RETENTION).await;
        assert_eq!(b.read_to_end(&file).await.unwrap(), content);
        file.close().await.unwrap();
        scenario.sleep(4 * RETENTION).await;
        assert_eq!(b.client.get_attributes(inode).await.unwrap_err(), Errno::Stale.into());
    });
}

#[test]
fn statistics_count_user_bytes_and_inodes() {
    run_default_scenario(async |scenario| {
        create_files(&scenario.a, ROOT, "file", 10).await;
        let statistics = scenario.b.client.get_statistics().await.unwrap();
        let raw_capacity = scenario.cluster.get_status().await.unwrap().usage.capacity_bytes;
        assert_eq!(statistics.inode_count, 11);
        assert!(statistics.capacity_bytes > 0 && statistics.capacity_bytes <= raw_capacity / 6 * 4);
        assert!(statistics.available_bytes <= statistics.capacity_bytes);
    });
}

#[test]
fn times_of_an_uncommitted_write_do_not_follow_the_clock_of_the_mount() {
    for skew_milliseconds in [3_600_000, -3_600_000] {
        run_default_scenario(async |scenario| {
            let Scenario { a, b, .. } = scenario;
            let location = create_location(ROOT, "file");
            let inode = b.write_file(&location, b"old").await.unwrap();
            a.machine.shift_wall_clock(skew_milliseconds);
            scenario.warm_name(&a.client, &location).await;
            scenario.sleep(LEASE_TERM).await;

            let file = a.open_for_writing(inode).await.unwrap();
            a.client.write(file.handle, 0, b"new").await.unwrap();
            let get_mtime = async || a.client.get_attributes(inode).await.unwrap().inode.mtime.0;
            let uncommitted_time = get_mtime().await;
            file.close().await.unwrap();
            assert_eq!(get_mtime().await, uncommitted_time);
            let distance = b.client.get_runtime().read_wall_clock().0 - uncommitted_time;
            assert!(distance.abs() < PROPAGATION_DELAY.as_nanos() as i128, "{distance} ns");
        });
    }
}

#[test]
fn sync_of_the_mount_commits_every_file_and_reports_a_loss_once() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, cluster } = scenario;
        let inode = a.write_file(&create_location(ROOT, "file"), b"").await.unwrap();
        let file = a.open_for_writing(inode).await.unwrap();
        a.client.write(file.handle, 0, b"data").await.unwrap();
        a.client.sync_all().await.unwrap();
        assert_eq!(b.get_attributes(inode).await.unwrap().size, 4);

        a.client.write(file.handle, 4, b"lost").await.unwrap();
        let nodes = cluster.get_nodes(NodeKind::Metadata);
        nodes.iter().for_each(|node| node.machine.pause());
        scenario.sleep(3 * cluster.get_settings().request_timeout).await;
        nodes.iter().for_each(|node| node.machine.resume());
        assert_eq!(a.client.sync_all().await.unwrap_err().to_errno(), Errno::Io);
        a.client.sync_all().await.unwrap();
    });
}

#[test]
fn file_that_is_unlinked_during_a_delayed_create_stays_usable() {
    let configure = |settings: &mut Settings| settings.garbage_retention = LEASE_TERM / 5;
    run_scenario(1, configure, async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (location, holder) = (create_location(ROOT, "file"), cluster.add_mount("holder").await);
        scenario.warm_name(&holder.client, &location).await;
        holder.machine.pause();
        let unlink = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            b.client.unlink(ROOT, &location.1).await.unwrap();
        };
        let write = scenario.measure_duration(a.write_file(&location, b"content"));
        let ((result, duration), ()) = futures::join!(write, unlink);
        assert!(result.is_ok() && duration > LEASE_TERM / 2, "{result:?} after {duration:?}");
    });
}

#[test]
fn renewal_lifts_a_barrier_only_for_the_previous_release() {
    run_default_scenario(async |scenario @ Scenario { cluster, .. }| {
        let (shard, machine) = (ShardId(0), cluster.add_machine("mount"));
        let start_process = |role, is_previous_release| {
            let peer = Peer::new(role, machine.get_certificate_id(), Scope::UNRESTRICTED);
            let platform = machine.start_with_identity(Peer { is_previous_release, ..peer });
            let config = cluster.get_admin().get_config().clone();
            let deadline = platform.runtime.now() + LEASE_TERM;
            (ClusterClient::new(platform.runtime, platform.network, config), deadline)
        };
        let (node, deadline) = start_process(Role::Node, false);
        let request = OpenSession { shard, client: Default::default() };
        let session = node.call_leader(shard, &request, deadline).await.unwrap().session;
        let request = RaiseChangeBarriers { shard, clients: vec![request.client.id] };
        node.call_leader(shard, &request, deadline).await.unwrap();
        for is_previous_release in [false, true] {
            let (client, deadline) = start_process(Role::Client, is_previous_release);
            let sessions = vec![RenewalRequest { session, pin_request: 0, needs_term: true }];
            let request = RenewSessions { sessions, traffic: Default::default() };
            let leader = cluster.find_node_id(&cluster.find_leader(shard).unwrap()).unwrap();
            client.wait_for_map_version(1).await;
            let replies = client.call_node(leader, &request, LEASE_TERM).await.unwrap();
            assert!(replies[0].is_ok(), "{replies:?}");
            scenario.sleep(PROPAGATION_DELAY).await;
            let request = LiftChangeBarrier { session, index: None };
            let status = client.call_leader(shard, &request, deadline).await.unwrap();
            assert_eq!(status.index.is_none(), is_previous_release);
        }
    });
}
