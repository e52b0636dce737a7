//! Listing and evicting clients.

use stripefold_client::Inspector;
use stripefold_protocol::clients::{ClientIdentity, FenceReason};
use stripefold_protocol::metadata::{LockClass, LockMode, OpenSession, OwnershipChange};
use stripefold_protocol::{ClientId, Errno, Error, NodeKind};

use crate::locks::{open_on_both, set_lock};
use crate::*;

pub fn create_inspector(cluster: &SimulatedCluster) -> Inspector<'_> {
    Inspector::new(cluster.get_admin(), cluster.get_settings().request_timeout)
}

#[test]
fn eviction_releases_locks_and_fences_writes_before_the_term_ends() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (evicted_file, file) = open_on_both(scenario).await;
        set_lock(a, &evicted_file, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        a.client.write(evicted_file.handle, 0, b"evicted").await.unwrap();
        a.machine.pause();
        let start = scenario.now();
        assert_eq!(create_inspector(cluster).evict_client(a.client.get_id()).await, []);
        set_lock(b, &file, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        assert!(scenario.now() - start < PROPAGATION_DELAY);
        a.machine.resume();
        assert_eq!(evicted_file.close().await.unwrap_err().to_errno(), Errno::Io);
        let result = a.write_file(&create_location(ROOT, "later"), b"evicted").await;
        assert_eq!(result, Err(Error::Evicted));
        assert_eq!(b.read_to_end(&file).await.unwrap(), [0][..]);
    });
}

#[test]
fn evicted_reader_hides_no_change_even_after_a_failover() {
    for should_fail_over in [false, true] {
        run_default_scenario(async |scenario| {
            let Scenario { cluster, a, b } = scenario;
            let location = create_location(ROOT, "file");
            assert_eq!(scenario.warm_name(&a.client, &location).await, None);
            for node in cluster.get_nodes(NodeKind::Metadata) {
                cluster.get_world().get_network().block_link(&node.machine, &a.machine);
            }
            assert_eq!(create_inspector(cluster).evict_client(a.client.get_id()).await, []);
            if should_fail_over {
                cluster.find_leader(ROOT.get_shard()).unwrap().machine.pause();
            }
            assert_eq!(lookup_locally(&a.client, &location), Some(None));
            b.write_file(&location, b"data").await.unwrap();
            assert_eq!(lookup_locally(&a.client, &location), None);
            scenario.sleep(LEASE_TERM).await;
            let (clients, _) = create_inspector(cluster).list_clients().await;
            assert_eq!(Vec::from_iter(clients.into_keys()), [b.client.get_id()]);
        });
    }
}

#[test]
fn directory_sync_reports_a_create_that_was_lost_earlier() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, .. } = scenario;
        let tree = a.make_directory(ROOT, "tree").await.unwrap();
        a.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
        let location = create_location(tree, "file");
        a.lookup(&location).await.unwrap();
        // Until the background requests of `Own` have returned, a create is not logged.
        scenario.sleep(PROPAGATION_DELAY).await;
        let file = futures::FutureExt::now_or_never(a.create_exclusively(&location));
        let _file = file.expect("a create without a message").unwrap();
        // The logged create must not reach the shard before the eviction.
        cluster.get_world().get_network().isolate_machine(&a.machine);
        assert_eq!(create_inspector(cluster).evict_client(a.client.get_id()).await, []);
        cluster.get_world().get_network().reconnect_machine(&a.machine);
        scenario.sleep(PROPAGATION_DELAY).await;
        assert_eq!(a.client.sync_directory(tree).await, Err(Error::Evicted));
        let next = restarts::restart_without_fence(scenario, a).await;
        next.write_file(&create_location(ROOT, "later"), b"data").await.unwrap();
    });
}

#[test]
fn listing_has_all_sessions_of_2000_clients_and_refuses_long_identities() {
    run_default_scenario(async |Scenario { cluster, .. }| {
        let open_session = async |id, shard, host_length| {
            let host = "h".repeat(host_length);
            let client = ClientIdentity { id: ClientId(id), host, ..Default::default() };
            cluster.call_leader(shard, &OpenSession { shard, client }).await
        };
        for id in 1..=2000 {
            open_session(id, ShardId(0), 255).await.unwrap();
            open_session(id, ShardId(1), 255).await.unwrap();
        }
        assert!(matches!(open_session(1, ShardId(0), 256).await, Err(Error::Invalid(_))));
        let (clients, errors) = create_inspector(cluster).list_clients().await;
        assert_eq!(errors, []);
        assert!((1..=2000).all(|id| clients[&ClientId(id)].len() == 2));
    });
}

#[test]
fn idle_client_learns_of_its_eviction_within_a_term() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        a.client.keep_sessions_open();
        scenario.sleep(2 * LEASE_TERM).await;
        assert_eq!(create_inspector(cluster).evict_client(a.client.get_id()).await, []);
        scenario.sleep(LEASE_TERM).await;
        assert_eq!(a.client.find_fence(), Some(FenceReason::Eviction));
    });
}
