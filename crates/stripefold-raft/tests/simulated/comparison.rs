//! Replicas whose store silently returns other keys than those of the others (I10).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stripefold_protocol::controller::TrustReplica;
use stripefold_protocol::{Error, Result, Role, Settings};
use stripefold_raft::PREFER_LEADER_KEY;
use stripefold_rpc::RpcClient;
use stripefold_sim_platform::{Simulation, World};

use crate::cluster::{
    CLUSTER_ID, CONVERGENCE_TIMEOUT, Cluster, GROUP, create_small_log_settings, format_address,
    get_node_id,
};

/// The length of a key space's prefix.
const PREFIX_LENGTH: usize = 8;
/// The tag of the key space and the checksum, which differ between replicas.
const TRAILER_LENGTH: usize = 12;
const SETTLING_TIME: Duration = Duration::from_secs(5);
/// With 40 payloads of this length, the state has three ranges.
const LARGE_PAYLOAD_LENGTH: usize = 128 << 10;

type Entries = BTreeMap<Bytes, Bytes>;

async fn start_cluster(world: World, settings: Settings, payload_length: usize) -> Arc<Cluster> {
    let cluster = Cluster::start(world, 3, 1, settings).await;
    cluster.write_many(GROUP, 40, payload_length).await;
    cluster.world.sleep(SETTLING_TIME).await;
    cluster
}

/// The last key of the store is that of the newest payload.
fn drop_last_key(entries: &mut Entries) {
    entries.pop_last();
}

fn remove_trailer(key: &[u8], stored: &Bytes) -> Bytes {
    let key_space = u64::from_be_bytes(*key.first_chunk().unwrap());
    let tag = xxhash_rust::xxh3::xxh3_64(&key_space.to_le_bytes()).to_le_bytes();
    let length = stored.len().saturating_sub(TRAILER_LENGTH);
    if stored[length..].starts_with(&tag) { stored.slice(..length) } else { stored.clone() }
}

/// Leaves the value without a checksum, so that only the comparison can find the change.
fn set_last_byte(cluster: &Cluster, index: usize, byte: u8) {
    cluster.machines[index].get_disk().edit_stores(|entries| {
        let (key, stored) = entries.iter_mut().next_back().unwrap();
        let value = remove_trailer(key, stored);
        *stored = [&value[..value.len() - 1], &[byte]].concat().into();
    });
}

/// The stored keys and values of the state machine.
fn read_state(cluster: &Cluster, index: usize) -> Entries {
    let mut state = Entries::new();
    cluster.machines[index].get_disk().edit_stores(|entries| {
        let pairs = entries.iter().filter(|(key, _)| key[..4] != [0; 4]);
        state.extend(
            pairs.map(|(key, value)| (key.slice(PREFIX_LENGTH..), remove_trailer(key, value))),
        );
    });
    state
}

async fn wait_for_state(cluster: &Cluster, expected: &Entries) {
    for _ in 0..CONVERGENCE_TIMEOUT.as_secs() {
        cluster.world.sleep(Duration::from_secs(1)).await;
        if (0..3).all(|index| read_state(cluster, index) == *expected) {
            cluster.write_many(GROUP, 1, 8).await;
            return cluster.check_convergence(GROUP).await;
        }
    }
    panic!("the replicas do not reach the expected state");
}

/// Stops all nodes and starts those at `indexes`.
async fn restart_nodes(cluster: &Arc<Cluster>, indexes: &[usize]) {
    cluster.machines.iter().for_each(|machine| machine.kill());
    indexes.iter().for_each(|index| cluster.start_node(*index));
    cluster.world.sleep(SETTLING_TIME).await;
}

#[test]
fn the_periodic_pass_repairs_any_running_replica() {
    for index in 0..3 {
        Simulation::new(index as u64).run(|world| async move {
            let settings = Settings { scrub_interval: 2 * SETTLING_TIME, ..Settings::default() };
            let cluster = start_cluster(world, settings, LARGE_PAYLOAD_LENGTH).await;
            let expected = read_state(&cluster, 0);
            cluster.machines[index].get_disk().edit_stores(drop_last_key);
            wait_for_state(&cluster, &expected).await;
            let leader = cluster.wait_for_leader(GROUP).await;
            assert_ne!(leader, index);
            let status = cluster.find_group(leader, GROUP).unwrap().get_status();
            assert_eq!(status.divergent_nodes, [get_node_id(index)]);
        });
    }
}

#[test]
fn a_restarted_follower_is_replaced_under_load() {
    for seed in 0..8 {
        Simulation::new(seed).run(|world| async move {
            let cluster = start_cluster(world, create_small_log_settings(), 100).await;
            cluster.machines[1].kill();
            cluster.machines[1].get_disk().edit_stores(|entries| {
                let first_id_key = entries.keys().nth(1).unwrap().clone();
                entries.remove(&first_id_key);
            });
            cluster.start_node(1);
            // Node 1 acknowledges entries during its replacement, and node 2 lacks some of them.
            for _ in 0..30 {
                cluster.write_many(GROUP, 10, 100).await;
                cluster.machines[2].pause();
                cluster.write_many(GROUP, 10, 100).await;
                cluster.machines[2].resume();
                cluster.world.sleep(Duration::from_millis(100)).await;
            }
            cluster.check_convergence(GROUP).await;
        });
    }
}

#[test]
fn a_damaged_replica_never_serves_after_a_restart() {
    for index in 0..3 {
        Simulation::new(1).run(|world| async move {
            let cluster = start_cluster(world.clone(), Settings::default(), 100).await;
            let expected = read_state(&cluster, 0);
            cluster.machines[index].get_disk().edit_stores(drop_last_key);
            let observer = cluster.clone();
            let _observer = world.get_runtime().spawn_scoped(async move {
                let is_serving = || observer.list_leaders(GROUP).contains(&index);
                let is_stopped = || !is_serving();
                observer.world.wait_until(CONVERGENCE_TIMEOUT, is_stopped).await;
                assert!(!observer.world.wait_until(SETTLING_TIME, is_serving).await);
            });
            restart_nodes(&cluster, &[0, 1, 2]).await;
            wait_for_state(&cluster, &expected).await;
        });
    }
}

#[test]
fn two_replicas_that_differ_wait_for_the_third() {
    for index in 0..2 {
        Simulation::new(2).run(|world| async move {
            let cluster = start_cluster(world, Settings::default(), LARGE_PAYLOAD_LENGTH).await;
            cluster.machines[index].get_disk().edit_stores(drop_last_key);
            let states = [0, 1].map(|index| read_state(&cluster, index));
            restart_nodes(&cluster, &[0, 1]).await;
            assert!(cluster.list_leaders(GROUP).is_empty());
            for (index, state) in states.iter().enumerate() {
                assert!(cluster.read(index, GROUP).await.is_err());
                assert!(cluster.write(index, GROUP, 8).await.is_err());
                assert!(read_state(&cluster, index) == *state);
            }
            cluster.start_node(2);
            wait_for_state(&cluster, &states[1 - index]).await;
        });
    }
}

#[test]
fn a_damaged_leader_does_not_copy_its_state_to_a_new_replica() {
    for index in 0..2 {
        Simulation::new(3).run(|world| async move {
            let cluster = Cluster::start(world, 3, 1, create_small_log_settings()).await;
            cluster.machines[2].kill();
            cluster.write_many(GROUP, 40, LARGE_PAYLOAD_LENGTH).await;
            cluster.world.sleep(SETTLING_TIME).await;
            let intact_state = read_state(&cluster, 0);
            cluster.machines[index].get_disk().edit_stores(drop_last_key);
            restart_nodes(&cluster, &[0, 1, 2]).await;
            cluster.world.sleep(CONVERGENCE_TIMEOUT).await;
            assert!(read_state(&cluster, 1 - index) == intact_state);
        });
    }
}

#[test]
fn leader_that_is_damaged_while_it_runs_does_not_copy_its_state() {
    for seed in 0..4 {
        Simulation::new(seed).run(|world| async move {
            let cluster = start_cluster(world, create_small_log_settings(), 100).await;
            let leader = cluster.wait_for_leader(GROUP).await;
            let [intact_index, lagging_index] = [1, 2].map(|step| (leader + step) % 3);
            cluster.machines[lagging_index].kill();
            cluster.write_many(GROUP, 40, LARGE_PAYLOAD_LENGTH).await;
            cluster.world.sleep(SETTLING_TIME).await;
            let intact_state = read_state(&cluster, intact_index);
            cluster.machines[leader].get_disk().edit_stores(drop_last_key);
            cluster.start_node(lagging_index);
            cluster.world.sleep(CONVERGENCE_TIMEOUT).await;
            assert!(read_state(&cluster, intact_index) == intact_state);
        });
    }
}

async fn trust_replica(cluster: &Cluster, trusted_index: usize) -> Result<()> {
    let name = format!("admin-{}", cluster.world.now().as_micros());
    let platform = cluster.world.add_machine(&name).start(Role::Admin);
    let rpc = RpcClient::new(platform.runtime, platform.network, CLUSTER_ID);
    let request = TrustReplica { group: GROUP, node: get_node_id(trusted_index) };
    for index in (0..3).cycle().take(60) {
        match rpc.call(&format_address(index), &request, SETTLING_TIME).await {
            Err(Error::Busy | Error::NotLeader { .. }) => {}
            result => return result,
        }
        cluster.world.sleep(Duration::from_millis(50)).await;
    }
    Err(Error::Timeout)
}

#[test]
fn an_operator_chooses_among_three_different_replicas() {
    for trusted_index in 0..3 {
        Simulation::new(4).run(|world| async move {
            let cluster = start_cluster(world, Settings::default(), 100).await;
            let result = trust_replica(&cluster, trusted_index).await;
            assert!(matches!(result, Err(Error::Invalid(_))), "{result:?}");
            (0..3).for_each(|index| set_last_byte(&cluster, index, 200 + index as u8));
            let expected = read_state(&cluster, trusted_index);
            restart_nodes(&cluster, &[0, 1, 2]).await;
            assert!(cluster.list_leaders(GROUP).is_empty());
            trust_replica(&cluster, trusted_index).await.unwrap();
            wait_for_state(&cluster, &expected).await;
        });
    }
}

#[test]
fn the_leader_is_preferred_once_after_a_migration() {
    Simulation::new(5).run(|world| async move {
        let cluster = start_cluster(world, Settings::default(), LARGE_PAYLOAD_LENGTH).await;
        (0..3).for_each(|index| set_last_byte(&cluster, index, 200 + index as u8));
        let states = [0, 1, 2].map(|index| read_state(&cluster, index));
        for machine in &cluster.machines {
            machine.get_disk().edit_stores(|entries| {
                let prefix = entries.keys().next_back().unwrap().slice(..PREFIX_LENGTH);
                entries.insert([&prefix, PREFER_LEADER_KEY].concat().into(), Bytes::new());
            });
        }
        restart_nodes(&cluster, &[0, 1, 2]).await;
        wait_for_state(&cluster, &states[cluster.wait_for_leader(GROUP).await]).await;
    });
}

#[test]
fn values_from_before_version_4_get_checksums() {
    Simulation::new(6).run(|world| async move {
        let cluster = start_cluster(world, Settings::default(), LARGE_PAYLOAD_LENGTH).await;
        let (last_key, _) = read_state(&cluster, 0).pop_last().unwrap();
        for machine in &cluster.machines {
            machine.kill();
            machine.get_disk().edit_stores(|entries| {
                entries.iter_mut().for_each(|(key, value)| *value = remove_trailer(key, value));
            });
        }
        restart_nodes(&cluster, &[0, 1, 2]).await;
        for _ in 0..20 {
            cluster.write_many(GROUP, 1, 8).await;
            cluster.world.sleep(SETTLING_TIME).await;
        }
        cluster.check_convergence(GROUP).await;
        cluster.machines[0].get_disk().edit_stores(|entries| {
            let (_, value) = entries.iter_mut().find(|(key, _)| key.ends_with(&last_key)).unwrap();
            *value = [&[!value[0]], &value[1..]].concat().into();
        });
        let result = cluster.find_group(0, GROUP).unwrap().read(|_, store, _| store.get(&last_key));
        assert!(matches!(result, Err(Error::Corrupt(_))));
    });
}

#[test]
fn restarted_leader_serves_although_its_majority_needs_a_slow_disk() {
    for sync_latency in [1600, 2500].map(Duration::from_millis) {
        Simulation::new(0).run(|world| async move {
            let cluster = start_cluster(world, Settings::default(), 100).await;
            let leader = cluster.wait_for_leader(GROUP).await;
            cluster.machines[(leader + 1) % 3].kill();
            let slow_disk = cluster.machines[(leader + 2) % 3].get_disk();
            slow_disk.set_sync_latency(sync_latency..=sync_latency);
            // Only the restarted node has this entry, so the other one cannot be elected.
            let network = cluster.world.get_network();
            network.isolate_machine(&cluster.machines[leader]);
            cluster.write(leader, GROUP, 8).await.unwrap_err();
            cluster.machines[leader].cut_power();
            cluster.start_node(leader);
            network.reconnect_machine(&cluster.machines[leader]);
            cluster.write_many(GROUP, 2, 8).await;
        });
    }
}
