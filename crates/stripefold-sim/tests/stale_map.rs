//! A client whose source of cluster maps is silent still reads data in new placement groups.

use std::time::Duration;

use stripefold_protocol::{InodeId, NodeKind};
use stripefold_sim::{ClusterOptions, SimulatedCluster, create_location, generate_content};
use stripefold_sim_platform::Simulation;

#[test]
fn read_fetches_the_map_from_another_node_while_its_source_is_paused() {
    // The reader's map poll waits on one of the three nodes.
    for paused_index in 0..3 {
        Simulation::new(1).run(|world| async move {
            let options = ClusterOptions { storage_node_count: 6, ..ClusterOptions::default() };
            let cluster = SimulatedCluster::start(&world, options).await;
            let reader = cluster.add_mount("reader").await;
            world.sleep(Duration::from_millis(500)).await;
            cluster.get_nodes(NodeKind::Metadata)[paused_index].machine.pause();
            (0..4).for_each(|_| _ = cluster.add_node(NodeKind::Storage));
            world.sleep(Duration::from_secs(2)).await;

            let writer = cluster.add_mount("writer").await;
            for index in 0..20 {
                let location = create_location(InodeId::ROOT, format!("file-{index}"));
                let content = generate_content(index, 10_000);
                let inode = writer.write_file(&location, &content).await.unwrap();
                assert!(reader.read_file(inode).await.unwrap() == content);
            }
        });
    }
}

#[test]
fn new_process_finds_the_only_node_that_serves_a_map() {
    Simulation::new(1).run(|world| async move {
        let options = ClusterOptions { metadata_node_count: 4, ..ClusterOptions::default() };
        let cluster = SimulatedCluster::start(&world, options).await;
        let nodes = cluster.get_nodes(NodeKind::Metadata);
        [0, 2].iter().for_each(|index| nodes[*index].machine.kill());
        nodes[1].machine.pause();
        let operator = stripefold_sim::Operator::new(&cluster);
        // Each process starts at a random node.
        for _ in 0..16 {
            let client = operator.start_process();
            let map = client.wait_for_map_version(1);
            let result = world.get_runtime().run_with_timeout(Duration::from_secs(2), map).await;
            assert!(result.is_ok(), "the process has no map");
        }
    });
}
