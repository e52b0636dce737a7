//! Nodes that return with a rolled-back, empty or corrupt disk (I8).

use std::sync::Arc;
use std::time::Duration;

use stripefold_protocol::{Error, Role, Settings};
use stripefold_sim_platform::{Machine, Simulation, World};

use crate::cluster::{CONVERGENCE_TIMEOUT, Cluster, GROUP};
use crate::ledger::create_command;

async fn wait_for_damage_report(cluster: &Cluster, index: usize) {
    assert!(
        cluster.world.wait_until(CONVERGENCE_TIMEOUT, || cluster.get_damage(index).is_some()).await
    );
    assert!(matches!(cluster.get_damage(index), Some(Error::Corrupt(_))));
}

/// Node 0 leads. Node 1 acknowledges writes that node 2 lacks, and then forgets them.
async fn roll_back_acknowledged_writes(world: World) -> Arc<Cluster> {
    let cluster = Cluster::start(world.clone(), 3, 1, Settings::default()).await;
    cluster.write_many(GROUP, 5, 8).await;
    cluster.check_convergence(GROUP).await;
    let snapshot = cluster.machines[1].get_disk().create_snapshot();
    cluster.machines[2].kill();
    cluster.write_many(GROUP, 5, 8).await;
    cluster.machines[1].cut_power();
    cluster.machines[1].get_disk().restore_snapshot(&snapshot);
    cluster
}

#[test]
fn a_rollback_is_found_at_start_even_after_the_witness_restarted() {
    Simulation::new(1).run(|world| async move {
        let cluster = roll_back_acknowledged_writes(world.clone()).await;
        cluster.machines[0].cut_power();
        cluster.start_node(0);
        world.sleep(Duration::from_secs(2)).await;
        cluster.start_node(1);
        wait_for_damage_report(&cluster, 1).await;
        // The rolled-back node must not elect node 2, which lacks the writes.
        cluster.machines[0].kill();
        cluster.start_node(2);
        world.sleep(Duration::from_secs(5)).await;
        assert!(cluster.list_leaders(GROUP).is_empty());
        cluster.start_node(0);
        cluster.read(cluster.wait_for_leader(GROUP).await, GROUP).await.unwrap();
    });
}

#[test]
fn a_rollback_is_found_when_the_witness_returns() {
    Simulation::new(2).run(|world| async move {
        let cluster = roll_back_acknowledged_writes(world.clone()).await;
        cluster.machines[0].kill();
        cluster.start_node(1);
        world.sleep(Duration::from_secs(2)).await;
        assert_eq!(cluster.get_damage(1), None);
        cluster.start_node(0);
        wait_for_damage_report(&cluster, 1).await;
    });
}

/// Flips one bit in the log entry that holds `command`.
fn corrupt_entry(machine: &Machine, command: &[u8]) {
    let disk = machine.get_disk();
    let name = disk.list_files().into_iter().find(|name| name.starts_with("raft-log")).unwrap();
    let file = machine.start(Role::Node).disk.open_file(&name).unwrap();
    let content = file.read_at(0, file.get_length().unwrap() as usize).unwrap();
    let offset = content.windows(command.len()).position(|window| window == command).unwrap();
    disk.flip_bit(&name, (offset + command.len() / 2) as u64);
}

#[test]
fn an_empty_or_corrupt_disk_is_reported() {
    let damages: [fn(&Machine); 3] = [
        |machine| machine.get_disk().wipe(),
        |machine| machine.get_disk().corrupt_stores(),
        // No checkpoint covers this entry yet.
        |machine| corrupt_entry(machine, &create_command(5, 100)),
    ];
    for damage in damages {
        Simulation::new(3).run(|world| async move {
            let cluster = Cluster::start(world, 3, 1, Settings::default()).await;
            cluster.write_many(GROUP, 10, 100).await;
            cluster.check_convergence(GROUP).await;
            cluster.machines[1].kill();
            damage(&cluster.machines[1]);
            cluster.start_node(1);
            wait_for_damage_report(&cluster, 1).await;
            cluster.write_many(GROUP, 1, 8).await;
        });
    }
}

#[test]
fn a_leader_stops_when_its_store_turns_out_corrupt() {
    Simulation::new(4).run(|world| async move {
        let cluster = Cluster::start(world, 3, 1, Settings::default()).await;
        cluster.machines[0].get_disk().corrupt_stores();
        assert!(cluster.write(0, GROUP, 8).await.is_err());
        wait_for_damage_report(&cluster, 0).await;
        cluster.write_many(GROUP, 1, 8).await;
    });
}
