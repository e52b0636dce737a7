//! Clients write and read while random faults and membership changes happen.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stripefold_protocol::{RaftGroupId, Settings};
use stripefold_raft::MembershipChange;
use stripefold_sim_platform::{CrashKind, Simulation, World};

use crate::cluster::{Cluster, create_small_log_settings, get_node_id};

const NODE_COUNT: usize = 5;
const FAULT_COUNT: usize = 40;

fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Prefers nodes that consider themselves leader, deposed ones included.
async fn run_client(cluster: Arc<Cluster>) {
    let world = &cluster.world;
    loop {
        // The last group is nearly idle.
        let group_count = cluster.group_ids.len() - usize::from(world.generate_bool(0.98));
        let id = *world.choose_item(&cluster.group_ids[..group_count]);
        let mut targets = cluster.list_leaders(id);
        if targets.is_empty() {
            targets.push(world.generate_in_range(0..NODE_COUNT));
        }
        let target = *world.choose_item(&targets);
        let operation = async {
            match world.generate_bool(0.5) {
                true => cluster.write(target, id, world.generate_in_range(8..2000)).await,
                false => cluster.read(target, id).await,
            }
        };
        let _ = world.get_runtime().run_with_timeout(milliseconds(300), operation).await;
        world.sleep(world.generate_duration(Duration::ZERO..=milliseconds(30))).await;
    }
}

async fn change_random_member(cluster: &Arc<Cluster>, id: RaftGroupId) {
    let world = &cluster.world;
    let index = world.generate_in_range(0..NODE_COUNT);
    let node = get_node_id(index);
    let Some(&leader) = cluster.list_leaders(id).last() else { return };
    let members = cluster.find_group(leader, id).unwrap().get_status().members;
    if !members.contains(node) {
        let _ = cluster.change_membership(id, MembershipChange::AddLearner(node)).await;
    } else if members.learners.contains(&node) {
        let _ = cluster.change_membership(id, MembershipChange::Promote(node)).await;
    } else if world.generate_bool(0.5) {
        let transfer =
            move |group: stripefold_raft::Group<_>| async move { group.transfer_leadership(node) };
        let _ = cluster.run_on_group(leader, id, transfer).await;
    } else if cluster.change_membership(id, MembershipChange::Remove(node)).await.is_ok() {
        let _ = cluster.recreate_replica(index, id).await;
    }
}

async fn run_administrator(cluster: Arc<Cluster>, id: RaftGroupId) {
    loop {
        cluster
            .world
            .sleep(cluster.world.generate_duration(Duration::ZERO..=milliseconds(500)))
            .await;
        change_random_member(&cluster, id).await;
    }
}

fn restart_stopped_nodes(cluster: &Arc<Cluster>) {
    for (index, machine) in cluster.machines.iter().enumerate() {
        machine.resume();
        if !machine.is_running() {
            cluster.start_node(index);
        }
    }
}

fn inject_fault(cluster: &Arc<Cluster>) {
    let (world, network) = (&cluster.world, cluster.world.get_network());
    let leaders = cluster.list_leaders(*world.choose_item(&cluster.group_ids));
    let machine = match leaders.last() {
        Some(leader) if world.generate_bool(0.5) => &cluster.machines[*leader],
        _ => world.choose_item(&cluster.machines),
    };
    let crash_kind = *world.choose_item(&[CrashKind::Kill, CrashKind::PowerLoss]);
    match world.generate_in_range(0..18) {
        0 => machine.crash_with(crash_kind),
        1 | 2 => {
            machine.get_disk().crash_after_operations(world.generate_in_range(0..60), crash_kind)
        }
        3 => machine.pause(),
        4 => network.isolate_machine(machine),
        5 => network.block_link(machine, world.choose_item(&cluster.machines)),
        6 => network.reset_connections(machine),
        7 => machine
            .get_disk()
            .stall_syncs(world.generate_duration(Duration::ZERO..=milliseconds(7000))),
        8 => machine.get_disk().fail_next_sync(),
        9 => {
            cluster.machines.iter().for_each(|machine| machine.cut_power());
            restart_stopped_nodes(cluster);
        }
        10..14 => network.heal_partitions(),
        _ => restart_stopped_nodes(cluster),
    }
}

/// Returns the trace hash.
async fn run_scenario(world: World) -> u64 {
    let settings =
        Settings { leader_lease_reads: world.generate_bool(0.7), ..create_small_log_settings() };
    if world.generate_bool(0.3) {
        world.get_network().set_stalls(0.01, milliseconds(300));
    }
    let cluster = Cluster::start(world.clone(), NODE_COUNT, 3, settings).await;
    let runtime = world.get_runtime();
    let mut tasks: Vec<_> =
        (0..6).map(|_| runtime.spawn_scoped(run_client(cluster.clone()))).collect();
    for &id in &cluster.group_ids {
        tasks.push(runtime.spawn_scoped(run_administrator(cluster.clone(), id)));
    }
    for _ in 0..FAULT_COUNT {
        world.sleep(world.generate_duration(Duration::ZERO..=milliseconds(1000))).await;
        inject_fault(&cluster);
    }
    drop(tasks);
    world.get_network().heal_partitions();
    cluster.machines.iter().for_each(|machine| machine.get_disk().cancel_faults());
    // A sync that has started can still fail or stall.
    restart_stopped_nodes(&cluster);
    world.sleep(Duration::from_secs(8)).await;
    restart_stopped_nodes(&cluster);
    for &id in &cluster.group_ids {
        cluster.check_convergence(id).await;
    }
    for index in 0..NODE_COUNT {
        assert_eq!(cluster.get_damage(index), None);
    }
    world.get_trace_hash()
}

/// `STRIPEFOLD_RAFT_SEEDS=100..5000` selects a longer search.
fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("STRIPEFOLD_RAFT_SEEDS") else { return 0..40 };
    let (start, end) = text.split_once("..").expect("STRIPEFOLD_RAFT_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn history_is_linearizable_under_random_faults() {
    for seed in get_seeds() {
        Simulation::new(seed).run(run_scenario);
    }
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(Simulation::new(7).run(run_scenario), Simulation::new(7).run(run_scenario));
}
