//! What a repair waits for, before its first change and before the shards resume.

use stripefold_metadata::recovery::repair_shards;
use stripefold_protocol::metadata::SnapshotKey;
use stripefold_protocol::{FileKind, UserCredentials};
use stripefold_sim::checks::check_usage;

use crate::backups::check_replicas;
use crate::*;

#[test]
fn image_on_silent_storage_nodes_stops_the_repair() {
    run_scenario(async |fixture| {
        let runtime = fixture.world.get_runtime();
        let tree = fixture.import_directories((0..500).map(|_| runtime.generate_u64().to_string()));
        let tree = tree.await;
        fixture.restore_backup(&fixture.create_backup().await.1).await.unwrap();
        // The controller marks no node as down while most are silent.
        kill_nodes(&fixture.storage);
        let result =
            repair_shards(fixture.cluster.get_admin(), &Default::default(), |_| Ok(())).await;
        assert!(result.unwrap_err().to_string().contains("storage nodes"));
        start_nodes(&fixture.storage);
        fixture.cluster.get_world().sleep(5 * SECOND).await;
        fixture.check_clean_repair().await;
        let mount = fixture.start_mount().await.unwrap();
        assert_eq!(mount.list_directory(tree).await.unwrap().len(), 500);
    });
}

#[test]
fn shards_resume_with_their_replicas_and_their_usage() {
    run_scenario(async |fixture| {
        let Fixture { world, cluster, metadata, writer, directories, .. } = &fixture;
        for index in 0..3000 {
            let location = create_location(directories[index % 2], format!("inline-{index}"));
            writer.write_file(&location, &generate_content(index as u64, 1000)).await.unwrap();
        }
        fixture.restore_backup(&fixture.create_backup().await.1).await.unwrap();
        cluster.wait_until_ok("replicas", RECOVERY_TIMEOUT, || check_replicas(cluster)).await;
        for node in metadata {
            world.get_network().set_link_rate(&node.machine, 1_000_000);
        }
        fixture.check_clean_repair().await;
        let mount = fixture.start_mount().await.unwrap();
        assert_eq!(mount.client.get_usage(InodeId::ROOT).await.unwrap().inode_count, 3014);
        let file =
            mount.make_node(&create_location(directories[0], "new"), FileKind::Regular).await;
        let file = file.unwrap();
        mount.client.shut_down().await.unwrap();
        cluster.find_leader(file.get_shard()).unwrap().machine.kill();
        let mount = fixture.start_mount().await.unwrap();
        assert_eq!(mount.lookup(&create_location(directories[0], "new")).await, Ok(Some(file)));
        cluster.wait_until_ok("usage", RECOVERY_TIMEOUT, || check_usage(cluster, &mount)).await;
    });
}

#[test]
fn tree_whose_removal_is_in_the_backup_stays_removed() {
    run_scenario(async |fixture| {
        let Fixture { cluster, metadata, writer, .. } = &fixture;
        let tree = writer.make_directory(InodeId::ROOT, "tree").await.unwrap();
        for index in 0..10_000 {
            let location = create_location(tree, index.to_string());
            writer.make_node(&location, FileKind::Regular).await.unwrap();
        }
        let set_sync_latency = |latency| {
            for node in metadata {
                node.machine.get_disk().set_sync_latency(latency..=latency);
            }
        };
        set_sync_latency(SECOND / 20);
        let location = create_location(InodeId::ROOT, "tree");
        writer.remove_tree(&location, &stripefold_protocol::UserCredentials::ROOT).await.unwrap();
        fixture.restore_backup(&fixture.create_backup().await.1).await.unwrap();
        // The rest of the deletion takes over 30 s.
        set_sync_latency(SECOND);
        fixture.check_clean_repair().await;
        set_sync_latency(SECOND / 1000);
        cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        let mount = fixture.start_mount().await.unwrap();
        assert_eq!(mount.list_directory(InodeId::ROOT).await.unwrap().len(), 3);
    });
}

#[test]
fn quotas_include_the_data_of_snapshots_when_the_repair_ends() {
    run_scenario(async |fixture| {
        let (client, [source, name]) = (
            &fixture.writer.client,
            ["0", "kept"].map(|text| create_location(InodeId::ROOT, text).1),
        );
        let key = SnapshotKey { source: vec![source], name };
        let prepared =
            client.get_trees().prepare_snapshot(key, None, &UserCredentials::ROOT, &drop).await;
        client.get_trees().publish_snapshot(prepared.unwrap()).await.unwrap();
        fixture.writer.unlink(&fixture.locate_file(0)).await.unwrap();
        fixture.world.sleep(REFUSAL_DURATION).await;
        fixture.restore_backup(&fixture.create_backup().await.1).await.unwrap();
        fixture.check_clean_repair().await;
        let mount = fixture.start_mount().await.unwrap();
        let usage = mount.client.get_quota_usage(fixture.directories[0]).await.unwrap();
        assert!(usage.retained_bytes >= FILE_LENGTH as u64, "{usage:?}");
    });
}
