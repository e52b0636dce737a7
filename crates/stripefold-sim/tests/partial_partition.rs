//! Requests keep working while one link to a metadata node is broken.

use std::slice::from_ref;
use std::time::Duration;

use stripefold_protocol::{InodeId, NodeKind};
use stripefold_sim::{ClusterOptions, SimulatedCluster, create_location};
use stripefold_sim_platform::Simulation;

#[test]
fn steps_are_relayed_between_leaders_that_cannot_reach_each_other() {
    for first_index in 0..3 {
        Simulation::new(1).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let mount = cluster.add_mount("a").await;
            let nodes = cluster.get_nodes(NodeKind::Metadata);
            let [left, right] =
                [0, 1].map(|step| [nodes[(first_index + step) % 3].machine.clone()]);
            world.get_network().partition_machines(&left, &right);
            // Directories spread over the shards by the hash of their name.
            for index in 0..20 {
                let name = format!("directory-{index}");
                mount.make_directory(InodeId::ROOT, &name).await.unwrap();
                mount.remove_directory(&create_location(InodeId::ROOT, name)).await.unwrap();
            }
        });
    }
}

#[test]
fn client_keeps_its_session_and_coherent_cache_without_a_link_to_one_leader() {
    for index in 0..3 {
        Simulation::new(2).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let (mount, other) = (cluster.add_mount("a").await, cluster.add_mount("b").await);
            let mut directories = Vec::new();
            for number in 0..12 {
                let name = format!("directory-{number}");
                directories.push(mount.make_directory(InodeId::ROOT, &name).await.unwrap());
            }
            let node = &cluster.get_nodes(NodeKind::Metadata)[index];
            world
                .get_network()
                .partition_machines(from_ref(&node.machine), from_ref(&mount.machine));
            // Longer than a session's timeout and than the use of one relay.
            for round in 0..12 {
                for &directory in &directories {
                    let location = &create_location(directory, format!("file-{round}"));

                    let (writer, reader) =
                        if round % 2 == 0 { (&mount, &other) } else { (&other, &mount) };
                    assert_eq!(reader.lookup(location).await, Ok(None));
                    let inode = writer.write_file(location, &[round; 5000]).await.unwrap();
                    assert_eq!(reader.lookup(location).await, Ok(Some(inode)));
                    assert_eq!(reader.read_file(inode).await.unwrap(), vec![round; 5000]);
                }
                world.sleep(Duration::from_secs(4)).await;
            }
        });
    }
}
