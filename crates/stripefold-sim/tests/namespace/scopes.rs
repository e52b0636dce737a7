//! A client with a subtree certificate keeps its access, and gains none, while nodes fail.

use std::slice::from_ref;
use std::time::Duration;

use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Errno, InodeId, NodeKind, Scope, UserCredentials};
use stripefold_sim::{ClusterOptions, SimulatedCluster, create_location};
use stripefold_sim_platform::Simulation;

#[test]
fn a_subtree_scope_holds_across_restarts_relays_and_degraded_reads() {
    for seed in 0..8 {
        Simulation::new(seed).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let owner = cluster.add_mount("owner").await;
            let root = owner.make_directory(InodeId::ROOT, "tenant").await.unwrap();
            let secret = owner.make_directory(InodeId::ROOT, "secret").await.unwrap();
            let (machine, scope) =
                (cluster.add_machine("tenant"), Scope { root, ..Scope::UNRESTRICTED });
            let tenant = cluster.start_restricted_mount(&machine, scope).await.unwrap();
            let log = tenant.create_exclusively(&create_location(root, "log")).await.unwrap();
            owner.unlink(&create_location(root, "log")).await.unwrap();

            let mut directory = root;
            for round in 0..6 {
                directory = tenant.make_directory(directory, "nested").await.unwrap();
                let content = vec![round; *world.choose_item(&[100, 3000, 40_000, 200_000])];
                let [moved, hidden] = ["moved", "hidden"]
                    .map(|name| create_location(secret, format!("{name}-{round}")));
                owner.write_file(&moved, &content).await.unwrap();
                let hidden_file = owner.write_file(&hidden, &[0xff; 3000]).await.unwrap();
                let [input, output] =
                    ["input", "output"].map(|name| create_location(directory, name));
                owner.rename(&moved, &input, RenameMode::Replace).await.unwrap();
                world.sleep(Duration::from_secs(3)).await;

                let leader = cluster.find_leader(directory.get_shard()).unwrap();
                let storage_nodes = cluster.get_nodes(NodeKind::Storage);
                let mut killed_nodes =
                    vec![world.choose_item(&storage_nodes), world.choose_item(&storage_nodes)];
                match round % 2 {
                    0 => killed_nodes.push(&leader),
                    _ => world
                        .get_network()
                        .partition_machines(from_ref(&machine), from_ref(&leader.machine)),
                }
                killed_nodes.iter().for_each(|node| node.machine.kill());

                let file = tenant.lookup(&input).await.unwrap().unwrap();
                assert!(tenant.read_file(file).await.unwrap() == content);
                let file = tenant.write_file(&output, &content).await.unwrap();
                assert!(owner.read_file(file).await.unwrap() == content);
                tenant.client.append(log.handle, &[round]).await.unwrap();
                assert_eq!(tenant.read_to_end(&log).await.unwrap(), Vec::from_iter(0..=round));
                assert_eq!(tenant.lookup(&hidden).await, Err(Errno::AccessDenied.into()));
                assert_eq!(tenant.read_file(hidden_file).await, Err(Errno::AccessDenied.into()));

                world.get_network().heal_partitions();
                killed_nodes.iter().for_each(|node| node.start());
                cluster.wait_until_healthy(Duration::from_secs(120)).await;
            }
        });
    }
}

#[test]
fn directory_is_refused_as_soon_as_its_move_out_of_the_subtree_returns() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let owner = cluster.add_mount("owner").await;
        let root = owner.make_directory(InodeId::ROOT, "tenant").await.unwrap();
        let scope = Scope { root, ..Scope::UNRESTRICTED };
        let machine = cluster.add_machine("tenant");
        let tenant = cluster.start_restricted_mount(&machine, scope).await.unwrap();
        for index in 0..12 {
            world.sleep(Duration::from_secs(3)).await;
            let [source, target] =
                [root, InodeId::ROOT].map(|id| create_location(id, index.to_string()));
            let moved = tenant.make_directory(root, index.to_string()).await.unwrap();
            let directory = owner.make_directory(moved, "nested").await.unwrap();
            assert_eq!(tenant.lookup(&create_location(directory, "absent")).await, Ok(None));
            owner.rename(&source, &target, RenameMode::Replace).await.unwrap();
            let secret = create_location(directory, "secret");
            owner.write_file(&secret, b"secret").await.unwrap();
            assert_eq!(tenant.lookup(&secret).await, Err(Errno::AccessDenied.into()));
        }
    });
}

#[test]
fn usage_of_a_subtree_includes_files_whose_inodes_are_in_other_shards() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let owner = cluster.add_mount("owner").await;
        let root = owner.make_directory(InodeId::ROOT, "tenant").await.unwrap();
        let mut remote_count = 0;
        for name in (0..12).map(|index| index.to_string()) {
            let directory = owner.make_directory(InodeId::ROOT, &name).await.unwrap();
            let [source, target] = [directory, root].map(|id| create_location(id, &name));
            let file = owner.write_file(&source, b"text").await.unwrap();
            owner.rename(&source, &target, RenameMode::Replace).await.unwrap();
            remote_count += u32::from(file.get_shard() != root.get_shard());
        }
        assert!(remote_count > 0);
        let scope = Scope { root, ..Scope::UNRESTRICTED };
        let machine = cluster.add_machine("tenant");
        let tenant = cluster.start_restricted_mount(&machine, scope).await.unwrap();
        let report =
            tenant.client.get_trees().report_usage(root, &UserCredentials::ROOT, 0).await.unwrap();
        assert_eq!(report.total.inode_count, 13);
    });
}
