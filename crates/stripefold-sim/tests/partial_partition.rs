//! Requests keep working while some links to metadata nodes are broken.

use std::slice::from_ref;
use std::time::Duration;

use stripefold_protocol::metadata::GetShardStatistics;
use stripefold_protocol::{InodeId, NodeKind, RaftGroupId, ShardId};
use stripefold_sim::{ClusterOptions, SimulatedCluster, SimulatedMount, create_location};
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

/// Changes every shard once per second, with requests that need several packets.
async fn write_files_for(cluster: &SimulatedCluster, mount: &SimulatedMount, duration: Duration) {
    let world = cluster.get_world();
    let end = world.now() + duration;
    while world.now() < end {
        for index in 0..12 {
            let name = format!("{}-{index}", world.now().as_micros());
            let directory = mount.make_directory(InodeId::ROOT, &name).await;
            let location = create_location(directory.expect("[failed call]"), "file");
            mount.write_file(&location, &[1; 3000]).await.expect("[failed call]");
        }
        world.sleep(Duration::from_secs(1)).await;
    }
}

fn check_handover_of_unreachable_node(min_length: usize) {
    for seed in 0..3 {
        Simulation::new(seed).run(|world| async move {
            let mut options = ClusterOptions::default();
            options.settings.inline_limit = bytesize::ByteSize::kib(64);
            let cluster = SimulatedCluster::start(&world, options).await;
            let mount = cluster.add_mount("a").await;
            write_files_for(&cluster, &mount, Duration::from_secs(2)).await;
            let node = cluster.find_leader(RaftGroupId::CONTROLLER).unwrap();
            world.get_network().block_inbound_writes(&node.machine, min_length);
            write_files_for(&cluster, &mount, 3 * cluster.get_settings().session_timeout).await;
        });
    }
}

#[test]
fn node_that_only_connects_outward_hands_over_its_groups() {
    check_handover_of_unreachable_node(0);
}

#[test]
fn node_that_drops_large_packets_hands_over_its_groups() {
    check_handover_of_unreachable_node(1200);
}

#[test]
fn controller_leader_that_loses_long_packets_in_both_directions_hands_over_its_groups() {
    for seed in 0..6 {
        Simulation::new(seed).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let mount = cluster.add_mount("a").await;
            write_files_for(&cluster, &mount, Duration::from_secs(2)).await;
            let node = cluster.find_leader(RaftGroupId::CONTROLLER).unwrap();
            world.get_network().block_long_writes(&node.machine, 1200);
            // Without requests, no long append shows the fault.
            world.sleep(Duration::from_secs(8)).await;
            let (admin, node_id) = (cluster.get_admin(), cluster.find_node_id(&node));
            for shard in (0..admin.get_map().shard_count).map(ShardId) {
                // The request updates the leader hint.
                cluster.call_leader(shard, &GetShardStatistics { shard }).await.unwrap();
                assert_ne!(admin.get_leader_hint(shard.into()), node_id, "shard {shard}");
            }
            write_files_for(&cluster, &mount, 3 * cluster.get_settings().session_timeout).await;
        });
    }
}

#[test]
fn rack_with_two_unreachable_nodes_hands_over_its_groups() {
    for (seed, min_length) in (0..4).zip([0, 1200].into_iter().cycle()) {
        Simulation::new(seed).run(|world| async move {
            let mut options = ClusterOptions { metadata_node_count: 5, ..Default::default() };
            options.settings.inline_limit = bytesize::ByteSize::kib(64);
            let cluster = SimulatedCluster::start(&world, options).await;
            let mount = cluster.add_mount("a").await;
            write_files_for(&cluster, &mount, Duration::from_secs(2)).await;
            let leader = cluster.find_leader(RaftGroupId::CONTROLLER).unwrap();
            let nodes = cluster.get_nodes(NodeKind::Metadata);
            let leader_id = cluster.find_node_id(&leader);
            let neighbor =
                nodes.iter().find(|node| cluster.find_node_id(node) != leader_id).unwrap();
            let rack = [&leader.machine, &neighbor.machine];
            world.get_network().block_inbound_rack_writes(&rack, min_length);
            write_files_for(&cluster, &mount, 3 * cluster.get_settings().session_timeout).await;
        });
    }
}

#[test]
fn only_node_that_reaches_the_others_is_elected() {
    for seed in 0..3 {
        Simulation::new(seed).run(|world| async move {
            let options = ClusterOptions { metadata_node_count: 5, ..ClusterOptions::default() };
            let cluster = SimulatedCluster::start(&world, options).await;
            let mount = cluster.add_mount("a").await;
            let nodes = cluster.get_nodes(NodeKind::Metadata);
            let machines = Vec::from_iter(nodes.into_iter().map(|node| node.machine));
            for index in 1..machines.len() {
                let (left, right) = machines[index..].split_at(1);
                world.get_network().partition_machines(left, right);
            }
            write_files_for(&cluster, &mount, Duration::from_secs(100)).await;
        });
    }
}

#[test]
fn follower_that_hears_the_leader_but_cannot_reach_it_does_not_stay_the_relay() {
    // The wait for a relay ends at each position in the cycle of probes.
    for case_index in 0..16 {
        Simulation::new(3).run(|world| async move {
            let mut options = ClusterOptions::default();
            options.settings.election_timeout += Duration::from_millis(100) * (case_index / 2);
            let cluster = SimulatedCluster::start(&world, options).await;
            let (mount, network) = (cluster.add_mount("a").await, world.get_network());
            let leader = cluster.find_leader(InodeId::ROOT.get_shard()).unwrap().machine;
            let mut followers = cluster.get_nodes(NodeKind::Metadata);
            followers.retain(|node| node.machine.get_name() != leader.get_name());
            followers.rotate_left(case_index as usize % 2);
            network.block_link(&followers[0].machine, &leader);
            network.block_link(&mount.machine, &leader);
            // Until it returns, the probes slow down to a constant rate.
            network.block_link(&mount.machine, &followers[1].machine);
            let restore_link = async {
                world.sleep(Duration::from_secs(2)).await;
                network.unblock_link(&mount.machine, &followers[1].machine);
            };
            let location = create_location(InodeId::ROOT, "absent");
            assert_eq!(futures::join!(mount.lookup(&location), restore_link).0, Ok(None));
            assert!(world.now() < Duration::from_secs(6), "case {case_index}: {:?}", world.now());
        });
    }
}
