//! Rollbacks of some shards, while the others keep their later changes.

use stripefold_client::ImportRecord;
use stripefold_metadata::recovery::{BackupStatus, list_backups, repair_shards};
use stripefold_protocol::controller::Administer;
use stripefold_protocol::image::ImageInode;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{FileKind, Scope, ShardId};
use stripefold_sim::{describe_new_inode, erase_metadata_disks};

use crate::*;

/// The shards need different nodes to lose different changes.
fn run_on_six_nodes(directory_split_entries: u64, scenario: impl AsyncFn(&Fixture)) {
    let mut options = ClusterOptions { metadata_node_count: 6, ..Default::default() };
    options.settings.metadata_replica_count = Some(3);
    options.settings.directory_split_entries = directory_split_entries;
    run_scenario_with_options(options, async |fixture| {
        // The replicas move to their final nodes.
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        scenario(&fixture).await
    });
}

impl Fixture {
    fn list_replicas(&self, inode: InodeId) -> BTreeSet<NodeId> {
        let map = self.cluster.get_admin().get_map();
        map.get_replicas(inode.get_shard().into()).iter().copied().collect()
    }

    /// Runs `change`, and accepts its rollback on the nodes of the shard of `inode`.
    async fn roll_back_change(&self, inode: InodeId, change: impl Future<Output = ()>) {
        let (ids, mut nodes) = (self.list_replicas(inode), self.metadata.clone());
        nodes.retain(|node| ids.contains(&self.cluster.find_node_id(node).unwrap()));
        self.world.sleep(3 * SECOND).await;
        let old_disks = copy_disks(&nodes);
        change.await;
        self.world.sleep(3 * SECOND).await;
        self.writer.machine.kill();
        restore_disks(&nodes, &old_disks);
        start_nodes(&nodes);
        assert!(self.accept_rollback(false).await.unwrap() > 0);
    }

    /// Returns a lazy directory with the subdirectory `imported`.
    async fn import_directory(&self) -> InodeId {
        self.import_directories(["imported".into()]).await
    }

    /// Returns a lazy directory with these subdirectories.
    pub async fn import_directories(&self, names: impl IntoIterator<Item = String>) -> InodeId {
        let inode = describe_new_inode(FileKind::Directory);
        let inode = inode.into_inode(InodeId::ROOT, InodeId::ROOT, 0, Default::default());
        let create_record = |name: String| {
            let inode = ImageInode::new(&inode, vec![], vec![]).into();
            ImportRecord::Inode { path: name.into(), inode }
        };
        let location = create_location(self.directories[0], "tree");
        let records = names.into_iter().map(create_record).collect();
        self.writer.import_tree(&location, records).await.unwrap()
    }

    /// Returns a directory whose shard survives a rollback of the shard of `inode`, and vice versa.
    async fn create_independent_directory(&self, inode: InodeId) -> InodeId {
        self.create_directory_apart_from(&Vec::from_iter(self.list_replicas(inode))).await
    }

    async fn create_directory_apart_from(&self, node_ids: &[NodeId]) -> InodeId {
        for index in 3..40 {
            let id = self.writer.make_directory(InodeId::ROOT, index.to_string()).await.unwrap();
            if self.list_replicas(id).iter().filter(|node| node_ids.contains(node)).count() < 2 {
                return id;
            }
        }
        panic!("all shards share a majority with the nodes {node_ids:?}");
    }

    async fn repair_and_mount(&self) -> SimulatedMount {
        repair_shards(self.cluster.get_admin(), &Default::default(), |_| Ok(())).await.unwrap();
        self.start_mount().await.unwrap()
    }
}

#[test]
fn name_that_a_rollback_restores_cannot_be_unlinked_before_the_repair() {
    run_on_six_nodes(1000, async |fixture| {
        let (Fixture { world, writer, .. }, mut directories) = (fixture, Vec::new());
        for index in 3..40 {
            directories
                .push(writer.make_directory(InodeId::ROOT, index.to_string()).await.unwrap());
        }
        let lost_ids = fixture.list_replicas(directories[0]);
        let is_intact = |id: &&InodeId| (&fixture.list_replicas(**id) & &lost_ids).len() < 2;
        let old_name = &create_location(directories[0], "file");
        let new_name = &create_location(*directories.iter().find(is_intact).unwrap(), "file");
        let content = generate_content(100, FILE_LENGTH);
        let inode = writer.write_file(old_name, &content).await.unwrap();
        let rename = async {
            writer.rename(old_name, new_name, RenameMode::Replace).await.unwrap();
        };
        fixture.roll_back_change(inode, rename).await;

        let unlink = async { fixture.start_mount().await?.unlink(old_name).await };
        let error = unlink.await.unwrap_err();
        assert!(error.to_string().contains("admin repair"), "{error}");
        // A user who saw both names could delete the new one, in the intact shard.
        async { fixture.start_mount().await?.lookup(old_name).await }.await.unwrap_err();

        let mount = fixture.repair_and_mount().await;
        mount.unlink(old_name).await.unwrap();
        world.sleep(REFUSAL_DURATION).await;
        assert_eq!(mount.lookup(new_name).await, Ok(Some(inode)));
        assert!(mount.read_file(inode).await.unwrap() == content);
    });
}

#[test]
#[should_panic(expected = "the file has both names")]
fn known_issue_file_has_one_name_after_the_repair_of_a_half_lost_rename() {
    run_on_six_nodes(1000, async |fixture| {
        let (writer, old_name) =
            (&fixture.writer, &create_location(fixture.directories[0], "file"));
        let inode = writer.write_file(old_name, b"data").await.unwrap();
        let new_name = &create_location(fixture.create_independent_directory(inode).await, "file");
        let rename =
            async { writer.rename(old_name, new_name, RenameMode::Replace).await.unwrap() };
        fixture.roll_back_change(inode, rename).await;
        let mount = fixture.repair_and_mount().await;
        let names = [mount.lookup(old_name).await, mount.lookup(new_name).await];
        assert_ne!(names, [Ok(Some(inode)), Ok(Some(inode))], "the file has both names");
    });
}

#[test]
fn directory_that_is_lazy_again_gives_its_later_entries_to_lost_and_found() {
    run_on_six_nodes(8, async |fixture| {
        let Fixture { cluster, writer, .. } = fixture;
        let tree = fixture.import_directory().await;
        let split_directory = async {
            for index in 0..60 {
                writer.make_directory(tree, index.to_string()).await.unwrap();
            }
        };
        fixture.roll_back_change(tree, split_directory).await;

        let mount = fixture.repair_and_mount().await;
        assert_eq!(mount.list_directory(tree).await.unwrap().len(), 1);
        assert!(
            mount.lookup(&create_location(InodeId::ROOT, "lost+found")).await.unwrap().is_some()
        );
        cluster
            .wait_until_ok("namespace", RECOVERY_TIMEOUT, || check_namespace(cluster, &mount))
            .await;
    });
}

#[test]
fn repair_recreates_no_directory_with_an_id_that_an_image_has_reserved() {
    run_on_six_nodes(8, async |fixture| {
        let Fixture { cluster, writer, .. } = fixture;
        let location = create_location(fixture.import_directory().await, "imported");
        let split_subdirectory = async {
            let subdirectory = writer.lookup(&location).await.unwrap().unwrap();
            for index in 0..60 {
                writer.make_directory(subdirectory, index.to_string()).await.unwrap();
            }
        };
        fixture.roll_back_change(location.0, split_subdirectory).await;

        let mount = fixture.repair_and_mount().await;
        cluster
            .wait_until_ok("namespace", RECOVERY_TIMEOUT, || check_namespace(cluster, &mount))
            .await;
        let subdirectory = mount.lookup(&location).await.unwrap().unwrap();
        assert!(mount.list_directory(subdirectory).await.unwrap().is_empty());
    });
}

#[test]
fn repair_that_is_interrupted_after_any_write_counts_a_lazy_directory_right() {
    run_on_six_nodes(1000, async |fixture| {
        let Fixture { cluster, writer, metadata, .. } = fixture;
        let tree = fixture.import_directory().await;
        let directory = fixture.create_independent_directory(tree).await;
        let move_new_file = async {
            let (old_name, new_name) =
                [directory, tree].map(|id| create_location(id, "new")).into();
            writer.write_file(&old_name, b"lost").await.unwrap();
            writer.rename(&old_name, &new_name, RenameMode::Replace).await.unwrap();
        };
        fixture.roll_back_change(directory, move_new_file).await;
        fixture.check_repair_is_required().await;

        let count_syncs =
            || metadata.iter().map(|node| node.machine.get_disk().get_sync_count()).sum::<u64>();
        let (admin, scratch) = (cluster.get_admin(), Default::default());
        for sync_count in 1..150 {
            let sync_limit = count_syncs() + sync_count;
            let mut repair = std::pin::pin!(repair_shards(admin, &scratch, |_| Ok(())));
            let result = std::future::poll_fn(|context| match count_syncs() < sync_limit {
                true => repair.as_mut().poll(context).map(Some),
                false => std::task::Poll::Ready(None),
            });
            if result.await.is_some() {
                break;
            }
        }
        // It is refused if an earlier one has finished.
        drop(repair_shards(admin, &scratch, |_| Ok(())).await);
        let mount = fixture.start_mount().await.unwrap();
        let removal =
            mount.remove_directory(&create_location(fixture.directories[0], "tree")).await;
        assert_eq!(removal, Err(Errno::NotEmpty.into()));
        assert_eq!(mount.list_directory(tree).await.unwrap().len(), 1);
        cluster
            .wait_until_ok("namespace", RECOVERY_TIMEOUT, || check_namespace(cluster, &mount))
            .await;
    });
}

#[test]
fn backup_that_a_repaired_shard_has_lost_is_not_listed_as_retained() {
    run_on_six_nodes(1000, async |fixture| {
        let (admin, (old_id, _)) = (fixture.cluster.get_admin(), fixture.create_backup().await);
        let directory = fixture.create_independent_directory(InodeId::ROOT).await;
        fixture.roll_back_change(directory, async { drop(fixture.create_backup().await) }).await;
        fixture.repair_and_mount().await;
        let backups = list_backups(admin).await.unwrap().into_iter();
        let statuses = BTreeSet::from_iter(backups.map(|(id, row)| (id == old_id, row.status)));
        assert_eq!(
            statuses,
            [(true, BackupStatus::Sealed), (false, BackupStatus::Releasing)].into()
        );
    });
}

#[test]
fn restore_keeps_a_backup_that_is_older_than_the_intact_shards() {
    let mut options = ClusterOptions { metadata_node_count: 4, ..Default::default() };
    (options.settings.metadata_replica_count, options.settings.shard_count) = (Some(3), Some(2));
    run_scenario_with_options(options, async |fixture| {
        let Fixture { world, cluster, metadata, .. } = &fixture;
        let (old_id, _) = fixture.create_backup().await;
        cluster.administer(Administer::SetShardCount(6)).await.unwrap();
        world.sleep(RECOVERY_TIMEOUT).await;
        let (new_id, file) = fixture.create_backup().await;
        let [first, second] =
            [0, 1].map(|shard| fixture.list_replicas(InodeId::new(ShardId(shard), 1)));
        let (ids, mut nodes) = (&first & &second, metadata.clone());
        nodes.retain(|node| ids.contains(&cluster.find_node_id(node).unwrap()));
        erase_metadata_disks(&nodes[..2]);
        fixture.restore_backup(&file).await.unwrap();
        fixture.check_clean_repair().await;
        let backups = list_backups(cluster.get_admin()).await.unwrap();
        assert_eq!(BTreeSet::from_iter(backups.keys()), [&old_id, &new_id].into());
        assert!(backups.values().all(|backup| backup.status == BackupStatus::Sealed));
    });
}

/// Creates directories, whose ids must not be in `used_ids`, and then restores `file`.
async fn create_directories_and_restore(
    fixture: &Fixture,
    file: &[u8],
    count: usize,
    used_ids: &mut BTreeSet<InodeId>,
) {
    let mount = fixture.start_mount().await.unwrap();
    for index in 0..count {
        let id = mount.make_directory(InodeId::ROOT, format!("new-{index}")).await.unwrap();
        assert!(used_ids.insert(id), "inode {id} is reused after {} others", used_ids.len());
    }
    mount.machine.kill();
    fixture.restore_backup(file).await.unwrap();
    fixture.check_clean_repair().await;
}

#[test]
fn restore_reuses_no_inode_number_of_a_shard_that_its_backup_lacks() {
    let mut options = ClusterOptions::default();
    options.settings.shard_count = Some(2);
    run_scenario_with_options(options, async |fixture| {
        let ((_, file), mut used_ids) = (fixture.create_backup().await, BTreeSet::new());
        fixture.cluster.administer(Administer::SetShardCount(6)).await.unwrap();
        fixture.world.sleep(REFUSAL_DURATION).await;
        for _ in 0..3 {
            create_directories_and_restore(&fixture, &file, 40, &mut used_ids).await;
        }
        assert!(used_ids.iter().any(|id| id.get_shard().0 >= 2));
    });
}

#[test]
fn repeated_restores_reuse_no_inode_number() {
    let mut options = ClusterOptions::default();
    options.settings.shard_count = Some(2);
    run_scenario_with_options(options, async |fixture| {
        let ((_, file), mut used_ids) = (fixture.create_backup().await, BTreeSet::new());
        for _ in 0..40 {
            create_directories_and_restore(&fixture, &file, 1, &mut used_ids).await;
        }
    });
}

#[test]
fn restricted_mount_is_served_after_a_rollback_has_lost_the_capability_key() {
    run_on_six_nodes(1000, async |fixture| {
        let (cluster, content) = (&fixture.cluster, generate_content(0, FILE_LENGTH));
        let root = fixture.create_independent_directory(InodeId::ROOT).await;
        let write_and_read = async |name| {
            let (machine, scope) =
                (cluster.add_machine(name), Scope { root, ..Scope::UNRESTRICTED });
            let mount = cluster.start_restricted_mount(&machine, scope).await.unwrap();
            let inode = mount.write_file(&create_location(root, name), &content).await.unwrap();
            assert!(mount.read_file(inode).await.unwrap() == content);
            machine.kill();
        };
        fixture.roll_back_change(InodeId::ROOT, write_and_read("before")).await;
        fixture.repair_and_mount().await;
        // The storage nodes then have only the new key.
        start_nodes(&fixture.storage);
        cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        write_and_read("after").await;
    });
}

#[test]
fn partly_deleted_stripes_that_a_rollback_revives_are_rebuilt_before_the_health_is_ok() {
    let mut options =
        ClusterOptions { metadata_node_count: 6, storage_node_count: 3, ..Default::default() };
    options.settings.metadata_replica_count = Some(3);
    options.settings.node_out_timeout = 3600 * SECOND;
    run_scenario_with_options(options, async |fixture| {
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        let map = fixture.cluster.get_admin().get_map();
        let controller_ids = map.get_replicas(stripefold_protocol::RaftGroupId::CONTROLLER);
        let directory = fixture.create_directory_apart_from(controller_ids).await;
        let location = create_location(directory, "file");
        fixture.writer.write_file(&location, &generate_content(100, 200_000)).await.unwrap();
        let delete_file = async {
            fixture.storage[0].machine.kill();
            fixture.writer.unlink(&location).await.unwrap();
            fixture.world.sleep(REFUSAL_DURATION).await;
        };
        fixture.roll_back_change(directory, delete_file).await;
        fixture.storage[0].start();
        let mount = fixture.repair_and_mount().await;
        assert!(mount.lookup(&location).await.unwrap().is_some());
        fixture.cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        let audit = audit_fragments(&fixture.cluster).await.unwrap();
        assert!(audit.damaged_fragments.is_empty(), "{audit:?}");
    });
}
