//! Cross-shard operations keep working while one link between metadata nodes is broken.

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
