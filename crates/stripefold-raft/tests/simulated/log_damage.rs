//! Corrupt records of the log that a checkpoint or a later record covers.

use std::time::Duration;

use stripefold_protocol::{RaftGroupId, Role, Settings};
use stripefold_sim_platform::{SimulatedDisk, Simulation};

use crate::cluster::{Cluster, GROUP};

const SECOND: Duration = Duration::from_secs(1);

fn find_first_segment(disk: &SimulatedDisk) -> String {
    disk.list_files().into_iter().find(|name| name.starts_with("raft-log-0")).unwrap()
}

/// Hits a different one of 20 entries of 1,000 bytes on each node.
fn flip_entry_bit(cluster: &Cluster, index: usize) {
    let disk = cluster.machines[index].get_disk();
    disk.flip_bit(&find_first_segment(disk), 5000 + 4000 * index as u64);
}

#[test]
fn returning_follower_stops_no_node_whose_checkpoint_covers_a_corrupt_record() {
    Simulation::new(1).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 1, Settings::default()).await;
        cluster.machines[2].kill();
        cluster.write_many(GROUP, 20, 1000).await;
        world.sleep(3 * SECOND).await;
        (0..2).for_each(|index| flip_entry_bit(&cluster, index));
        cluster.start_node(2);
        world.sleep(10 * SECOND).await;
        assert_eq!([0, 1].map(|index| cluster.get_damage(index)), [None, None]);
        cluster.check_convergence(GROUP).await;
    });
}

#[test]
fn scrub_replaces_a_corrupt_or_deleted_segment_of_a_running_node() {
    for should_delete in [false, true] {
        Simulation::new(2).run(|world| async move {
            let settings = Settings { scrub_interval: 4 * SECOND, ..Settings::default() };
            let cluster = Cluster::start(world.clone(), 3, 2, settings).await;
            cluster.write_many(GROUP, 20, 1000).await;
            // A follower that got a snapshot instead would have no entry to damage.
            cluster.check_convergence(GROUP).await;
            world.sleep(SECOND).await;
            for (index, machine) in cluster.machines.iter().enumerate() {
                let (disk, name) = (machine.get_disk(), find_first_segment(machine.get_disk()));
                match should_delete {
                    true => disk.remove_files(|other| other == name),
                    false => flip_entry_bit(&cluster, index),
                }
                world.sleep(8 * SECOND).await;
                assert!(!disk.list_files().contains(&name), "node {index} keeps {name}");
            }
            cluster.machines.iter().for_each(|machine| machine.cut_power());
            (0..3).for_each(|index| cluster.start_node(index));
            for &id in &cluster.group_ids {
                cluster.check_convergence(id).await;
            }
        });
    }
}

#[test]
fn nodes_start_with_corrupt_records_that_checkpoints_cover() {
    Simulation::new(3).run(|world| async move {
        // The second group has no entry after the damage.
        let cluster = Cluster::start(world.clone(), 3, 2, Settings::default()).await;
        cluster.write_many(GROUP, 20, 1000).await;
        world.sleep(70 * SECOND).await;
        cluster.machines.iter().for_each(|machine| machine.cut_power());
        (0..3).for_each(|index| flip_entry_bit(&cluster, index));
        (0..3).for_each(|index| cluster.start_node(index));
        for &id in &cluster.group_ids {
            cluster.check_convergence(id).await;
        }
    });
}

/// Each entry is intact on two nodes.
#[test]
#[should_panic(expected = "a node has not started")]
fn known_issue_nodes_start_with_different_corrupt_records_of_their_last_minute() {
    Simulation::new(3).run(|world| async move {
        let cluster = Cluster::start(world.clone(), 3, 2, Settings::default()).await;
        cluster.write_many(GROUP, 20, 1000).await;
        cluster.check_convergence(GROUP).await;
        // Damage within the last sync would count as a torn write.
        cluster.write_many(GROUP, 5, 8).await;
        world.sleep(SECOND / 10).await;
        cluster.machines.iter().for_each(|machine| machine.cut_power());
        (0..3).for_each(|index| flip_entry_bit(&cluster, index));
        (0..3).for_each(|index| cluster.start_node(index));
        world.sleep(10 * SECOND).await;
        assert!((0..3).all(|index| cluster.get_damage(index).is_none()), "a node has not started");
        cluster.check_convergence(GROUP).await;
    });
}

/// Only the damaged node and a dead one have the last entries of `GROUP`.
#[test]
fn no_corrupt_record_makes_a_node_forget_an_acknowledged_entry() {
    const SAMPLE_COUNT: u64 = 60;
    let run_sample = |sample_index: u64| {
        Simulation::new(4).run(|world| async move {
            let cluster = Cluster::start(world.clone(), 3, 2, Settings::default()).await;
            cluster.machines[2].kill();
            cluster.write_many(GROUP, 10, 100).await;
            world.sleep(3 * SECOND).await;
            cluster.write_many(RaftGroupId(1), 1, 100).await;
            cluster.write_many(GROUP, 10, 100).await;
            // Damage within the last sync would count as a torn write.
            cluster.write_many(RaftGroupId(1), 5, 8).await;
            cluster.machines.iter().for_each(|machine| machine.cut_power());
            let disk = cluster.machines[1].get_disk();
            let name = find_first_segment(disk);
            let file = cluster.machines[1].start(Role::Node).disk.open_file(&name).unwrap();
            disk.flip_bit(&name, (file.get_length().unwrap() - 200) * sample_index / SAMPLE_COUNT);
            (1..3).for_each(|index| cluster.start_node(index));
            world.sleep(10 * SECOND).await;
            let has_started = cluster.get_damage(1).is_none();
            if has_started {
                cluster.read(cluster.wait_for_leader(GROUP).await, GROUP).await.unwrap();
            }
            has_started
        })
    };
    let started_count = (0..SAMPLE_COUNT).filter(|index| run_sample(*index)).count() as u64;
    assert!((1..SAMPLE_COUNT).contains(&started_count), "{started_count} nodes have started");
}
